# A node whose clock was ahead took an id for new

- **Found by:** A review of the code, by a model.
- **How it showed:** Under a retention of 1 s, a sale's commit was deleted. A node that was then started with its clock 12 minutes ahead accepted the same id again, where one with a right clock gave `OUTCOME_UNKNOWN`.
- **Cause:** A deleted commit leaves ids in doubt for 10 minutes. Its age was the node's own time less the commit's date, and that date is held to the bucket's clock.
- **Fix:** The age goes by the clock that dates commits, which is at most 5 s ahead of the bucket's.
- **Test:** `test_a_sale_whose_commit_has_expired_does_not_apply_again_by_any_clock`, which failed before. It needs `libfaketime`, which `scripts/test` now installs.
- **Since 0.5:** A clock that was behind did the same. [Ids now have a base](../ids-with-a-base.md), and no clock is asked.
- **Cost:** None.
