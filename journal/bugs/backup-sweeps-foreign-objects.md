# A backup deleted a cluster that lay under its target

- **Found by:** an independent test of wrong arguments, by a model, before any release had it.
- **How it showed:** `backup --store s3://own/shards --to s3://own` exited with 0, and had deleted its whole source. So it went for any cluster or file under the target's `shards/`.
- **Cause:** The sweep took every key in that folder for the backup's own, and deleted those that no generation needed.
- **Options:** Comparing the two URLs misses a third cluster, and one store under two names. Demanding an empty target misses what comes later, such as a recovery to `TARGET/shards/new`.
- **Fix:** The backup leaves out every key that Fencepost could not have made there.
- **Test:** `a_backup_deletes_no_cluster_that_lies_under_its_own_folders`.
- **Left:** A target inside the source's `consumers/`, `bans/` or `expiry/` is not refused. `verify` and later backups then report the objects there as damaged, until they are deleted.
  That is [refused now](backup-inside-its-source.md).
