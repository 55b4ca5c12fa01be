# A backup left out a consumer whose object was empty, and called itself complete

- **Found by:** a lead from a check of the backup, by a model.
- **How it showed:** With zero bytes in `consumers/audit`, a first `backup` succeeded, although `verify` calls that damage. A recovered cluster would lack the consumer.
- **Cause:** The backup took every empty object under `consumers/`, `expiry/` and `bans/` for some tool's marker of a folder. But [listings leave those out](folder-marker-aborts-nodes.md) already.
- **Fix:** The filter is gone. An empty object is damaged like any other, so the run fails and an earlier copy stays.
- **Test:** `a_setting_that_has_lost_all_its_bytes_is_damaged`, which failed before.
- **Cost:** None.
