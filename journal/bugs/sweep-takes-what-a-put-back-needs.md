# A sweep could delete an object that a bucket which was put back needed again

- **Found by:** reading, by the model that wrote the backup. It was never seen.
- **Cause:** A sweep trusts that the source never takes an object back. A source that is put back to the same heads in older segments does, and a second backup would then name an object that the sweep is about to delete.
- **Fix:** Such a source is now [another copy](backup-mixes-two-histories.md), even before a node has started on it, as the backup reads the witness's date itself. For a take-over during a sweep, the sweep reads the newest generation again just before it deletes.
- **Test:** `a_bucket_that_was_put_back_with_every_commit_is_refused_before_any_node_runs`.
- **Left:** A take-over that ends between that read and the delete lacks the object until the next sweep has it copied again.
  So does one that a delete overtakes on its way. `a_sweeps_late_delete_takes_nothing_from_a_copy_that_has_taken_over` stages that, and is expected to fail. It also shows that the next `backup` mends it.
- **Why it is left:** No further read helps, since a delete can land after any of them. Nor would a condition on the delete, as both copies have the same bytes. The objects of a take-over need keys of their own, which changes the backup's format. That was not built.
