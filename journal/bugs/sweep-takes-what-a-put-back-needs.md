# A sweep could delete an object that a bucket which was put back needed again

- **Found by:** reading, by the model that wrote the backup. It was never seen.
- **How it would show:** The backup's newest generation names an object that is gone.
- **Cause:** A sweep trusts that the source never takes an object back. A source that is put back to the same heads in older segments does, and a second backup would then name an object that the sweep is about to delete.
- **Fix:** Such a source is now [another copy](backup-mixes-two-histories.md), even before a node has started on it, as the backup reads the witness's date itself.
- **Test:** `a_bucket_that_was_put_back_with_every_commit_is_refused_before_any_node_runs`.
- **A first attempt** for a take-over during a sweep had the sweep read the newest generation again just before its delete. But a delete can land after any read, so that read is gone again.
- **Second fix:** A take-over stores a *spare* of each object that the generation before it lacks, under a key with its own generation's number. No earlier sweep deletes that key. A read of a missing object gets the spare, and the next `backup` copies the object again. The log's tail, whose key is a hash, is salted with that number. `model/src/backups.rs` has the rules.
- **Options:** A new folder for each take-over would copy the whole cluster again, and 0.5 could not read it. A condition on the delete does not help, as both copies have the same bytes.
- **Test:** `a_sweeps_late_delete_takes_nothing_from_a_copy_that_has_taken_over`.
- **Cost:** What a take-over adds is stored twice for as long as it is needed. Sweeps and recoveries make one more listing. `recover` of 0.5 does not use spares.
