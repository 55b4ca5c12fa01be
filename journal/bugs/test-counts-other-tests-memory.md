# A test counted the memory of the tests beside it

- **Found by:** a run of the unit tests on four cores, by a model.
- **How it showed:** `the_commits_under_a_turn_count_until_it_ends` failed in 18 of 32 runs with two to six threads, and in none of 24 with eight or more.
- **Cause:** It read the process's count of SQL's memory once. The searches of the tests before it can hold over 8 MiB of that.
- **Fix:** It waits until the count has fallen, while it keeps its sent transaction. If that kept the charge, the count would never fall.
- **Test:** the same, which then passed 32 of 32 such runs.
