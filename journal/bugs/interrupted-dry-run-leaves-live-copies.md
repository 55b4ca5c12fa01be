# Ctrl-C on a dry run left live copies of shops

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Each fork under way stayed. `sql --prefix ""` then counted those shops' sales twice, and a customer who was later erased was still in the fork.

**Cause.** The forks were deleted only at the end, and `migrate` handled no signal. Only another dry run of the same shop deleted one that was left.

**Fix.** At Ctrl-C or SIGTERM a dry run deletes its forks, and exits with 1. For one that is killed, every later `migrate` of those volumes deletes them, and `sql --prefix` leaves them out meanwhile.

**With no next run,** a killed dry run's forks stay, until [`erase` deletes them](killed-dry-run-holds-up-erase.md). We built a sweep that deleted such a fork after a day without a commit, and undid it.
A review by a model showed it deleting a user's own volume of that name, and a running dry run's fork on a node whose clock was ahead. Nodes should not delete a volume by a guess.
`the_fork_of_a_killed_dry_run_goes_in_the_end_and_no_other` is expected to fail.

**Cost.** One listing for each `migrate`. A real run spoils a dry run of the same volumes that is under way.

**Test.** `test_a_dry_run_that_is_ended_leaves_no_copy_of_a_shop` in `tests/commands/test_past_and_many.py`.

A hangup, erasing and a spoiled dry run are [settled since](dry-run-passes-on-an-empty-fork.md).
