# Retention came a minute late in half of all runs

- **Found by:** the times of the project's own tests.
- **How it showed:** With a retention of 1 s, a test took 80 s or 140 s. The debug build was blamed, but a release build took 139 s too. In the simulator, 40 seeds gave about 71 s or 125-132 s.
- **Cause:** A node judged what was due by the horizon of its last look, which was up to a minute old. Eight flushes also take about a minute. If their merge came just after a look, its segment had commits later than that horizon, and nothing was due until the next look. Nothing was ever dropped early.
- **Fix:** That horizon now moves with the clock. It only decides whether to look again, and a pass still goes by a fresh look and by the bucket's clock.
- **Test:** `history_that_expires_between_two_looks_does_not_wait_for_the_next`.
- **Cost:** With a retention of seconds, passes and looks come with the flushes and not once a minute. Not measured.
