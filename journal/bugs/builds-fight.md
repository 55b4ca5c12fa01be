# Copies of `migrate` overwrote each other's index

**Found by.** An independent test of `migrate`, by a model.

**How it showed.** Three copies made no index in a minute, and grew a shop from 48 to 640 MiB.

**Cause.** Each build took the same free pages, gave up those that another had touched, and added more.

**Fix.** A build's commits carry its rank in their ids. A build keeps still while one that began to write earlier
commits, and for 10 s after. The same case now ends in 6 s, at 103 MiB.

**Test.** `tests/commands/test_index_builds.py`: `test_copies_of_the_command_leave_the_build_to_one`.

**Tried and left.** Giving way to any build that was seen first does not work: two may each see the other first. Ranking
by snapshots let a slow sorter set aside all that a quicker one had written.

**Cost.** If the first copy dies, the next waits 10 s. The ids of a build's commits are about 20 bytes longer.
