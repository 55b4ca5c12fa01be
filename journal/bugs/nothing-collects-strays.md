# Objects that nothing named stayed in the bucket

- **Found by:** two independent tests, of history and of backups, by models.
- **How it showed:** An erased customer stayed in the upload of an import whose node was killed, in a segment whose node restarted before deleting it, and in a slot that landed late.
- **Cause:** A folder was swept once in a tenure, only after a flush, and only for earlier tenures' objects. Slots were deleted from a list in memory. Unread letters stayed until their epoch ended.
- **Fix:** [Collection compares](../collection-compares.md).
- **Test:** `an_idle_shard_keeps_no_object_that_nothing_names`, which was expected to fail, and `crates/sim/tests/sim/erasing.rs`. At first its two tests of what must stay passed without their guards, since they also held up the flush that must precede any sweep.
- **Cost:** Regular listings, as given there.
