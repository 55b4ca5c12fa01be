# After a replay, `changes()` was that of the run that was dropped

**Found by** an independent test of SQL beside a local file, by a model.

**How it showed.** A till lowered the stock in a script, paused, and asked for `changes()`. Another had sold the last item meanwhile. The answer was still 1, so that item was sold twice.

**Cause.** A script tells its client no counts, so the replay rightly passed for the same. But it then put the first run's counts back.

**Fix.** The replay's counts stay. One that the client had been told is among the results that must be equal.

**Test.** `test_the_count_of_changes_is_that_of_the_run_that_commits` in `crates/sql/tests/test_sql_replays.py`.

**Cost.** None is known.
