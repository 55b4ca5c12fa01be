# Sales got `OUTCOME_UNKNOWN` just after a node had restarted

- **Found by:** the test of a rolling upgrade from 0.6, once in a whole run of the tests. With eight copies side by side it failed 9 times of 16, and the build before [SQL near the loop](../sql-near-the-loop.md) none of 8.
- **How it showed:** A `COMMIT` that another node passed to the restarted one failed at once, with an unknown outcome. Nothing was lost.
- **Cause:** A node looks once whether an idle connection is still open, before it sends a request on it. That look could move the socket to another loop, whose runtime had yet to hear that it was closed.
- **Fix:** A read that moves a socket asks the system itself. The test then passed 8 times of 8.
- **Test:** `the_first_look_on_a_loop_finds_that_the_peer_has_closed`.
- **Cost:** One system call for each such move.

## A wrong guess, which was a bug too

We first blamed the failure detector. Since [a frozen holder's grace is counted once](../zones.md), a silence from before a restart counted towards it, so a live holder could be given up after 0.2 s.
Mending that did not cure the test, and a trace of the failing requests showed that they took under a millisecond.

That fix stays: only a silence that some call has watched counts. Its test is `a_holder_is_not_given_up_for_an_earlier_silence`.
