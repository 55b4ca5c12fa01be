# A damaged block of history stopped all sales with ids

**Found by** reading, by a model.

**How it showed.** A cold node could not read a shop's recent ids, and failed each sale that had one. As those sales made no commits, the block never left the window.

**Fix.** The node halves a read that fails, and passes over only the damaged commits. They count as retention's do: an id that is not found is in doubt until they are 10 minutes old.

**Tests.** `test_a_damaged_commit_hides_no_other_id`, and `only_ids_that_a_lost_commit_may_have_are_in_doubt` in `ids/tests.rs`.

**Cost.** After those minutes, a resend of a damaged commit applies again if it has no receipt. A node that meets the damage makes some hundreds of reads more.

**Since 0.5** [an id has a base](../ids-with-a-base.md). Only ids whose base lies before the damage are in doubt, and they stay so until it is mended.
