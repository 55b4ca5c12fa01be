# A saved restore that was sent again was called expired

- **Found by:** an independent test of the core, by a model.
- **How it showed:** A restore with `undo_later` was sent again after its target had expired, while its base was retained. It got 410.
- **Cause:** The target was read before the id was looked for.
- **Fix:** If the target has expired, the commits after the base are searched for the id.
- **Test:** `a_restore_that_is_sent_again_gets_its_lsn_although_its_target_has_expired`.
- **Cost:** None for a restore that can run.
