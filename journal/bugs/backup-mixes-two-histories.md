# A backup mixed two histories of one cluster

- **Found by:** an independent test of backups and a trial of public bug reports, both by models, in 0.5.
- **How it showed:** A drill's copy ran its cloned backup job. That run failed, but stored a table that the drill had emptied, which the live cluster could never replace. After a bucket was put back, the backup joined a new fork to the old parent, so the recovered fork had pages that it never held. And once retention had passed the lost LSN, the backup gave up the only copy of that sale.
- **Cause:** A generation named only the cluster's id, which copies share. Each shard was judged alone, a parent only by its LSN, and an expired state passed.
- **Fix:** A generation names the copy that feeds it: the bucket and prefix, and every copying that `lineage` has noticed. `--confirm-all` now leaves the copying's id under `copyings/`. Another copy is refused before any write, until `backup --take-over`. While the source lacks any commit, no shard goes on. The generation remembers that, and then an expired state no longer passes, nor does it in a take-over. A parent from an earlier round is compared by its checksum. `recover` does that too, for what 0.5 stored, which spares nodes a look-up in each read of a parent.
- **Options:** No rule can do without the operator, as a drill's copy and a real recovery are alike. The date of `identity` would tell copies apart with no new object, but a needless `token --retire` changes it. The endpoint is left out, since one server can have many.
- **Test:** `crates/fencepost/tests/cli/backup/copies.rs`.
- **Cost:** One more step after a recovery, and six small reads of the source in the first round, three in later ones. A lost commit in one shard stops the backup of all.
- **Left:** A copy with the same name on another server that keeps objects' dates, such as a disk's snapshot, is refused only once it lacks a commit.
- **A review of the fix,** by another model, found that a copy could claim a backup of 0.5, which names no feeder, even with a run that failed. Such a backup now takes only a cluster that is no known copy, and a round that lacks a commit names no feeder (`a_copy_must_take_a_backup_of_0_5_over_too`). It also found that `--confirm-all` on a node of 0.5 leaves no id, so the backup asks for one more take-over. That stays, since the original cluster looks just the same.
