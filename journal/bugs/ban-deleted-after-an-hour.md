# A cancelled sale was saved after its node had been paused for an hour

- **Found by:** a review of the design, and an independent test of its leads, both by models.
- **How it showed:** A node was paused with its clock, with a `COMMIT` unread. The till was told `STREAM_EXPIRED` elsewhere, and sold again. The sequencer changed. An hour later the node woke, and saved the first sale too.
- **Cause:** The ban in the bucket was all that stopped it, and a timer deleted that. The hour was chosen to outlast a baton, but a paused node's batons do not age.
- **Fix:** Bans stay.
- **Test:** `a_ban_outlasts_any_pause_of_its_transactions_holder`.
- **Cost:** One object of 28 bytes for each open transaction that is cancelled by a node which does not hold it. Backups copy them.
