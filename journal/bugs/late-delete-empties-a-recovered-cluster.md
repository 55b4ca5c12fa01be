# A failed recovery's clean-up emptied the next one's cluster

- **Found by:** an independent test of the operator's tools, by a model, in 0.5.
- **How it showed:** `recover` met damage and deleted what it had copied. One sending of that delete landed after a second recovery had finished, and 8 of 8 shops were `damaged`. On MinIO, a paused recovery also finished on a prefix that its rerun had emptied, with exit code 0.
- **Cause:** Generations share objects, so the next recovery used the deleted keys again. And the marker was deleted too, while MinIO takes `If-Match` on a missing key.
- **Fix:** An unfinished recovery deletes nothing. After damage, its marker lets any other take the prefix and the objects over. Only the one that reaches *finishing* deletes what its generation does not need. The marker is not changed once there is an identity.
- **Test:** `a_recovery_that_meets_damage_sends_no_delete_that_could_hit_the_next`.
- **Cost:** After damage the prefix is no longer empty, and no node starts there until a recovery ends.
- **A review of the fix,** by another model, found that this last step read the backup again, so a generation that had just expired failed a complete recovery. It now reads the new prefix (`a_recovery_that_has_read_all_of_its_generation_outlives_it`).
