# Open transactions committed one by one after a change of sequencer

- **Found by:** An independent test of the fixes to SQL, by a model.
- **How it showed:** After a clean stop of the sequencer, 32 to 42 of 200 open transactions of one shop got `OVERLOADED`. No release has it: [the bans](commit-sent-twice-called-unsaved.md) brought it in.
- **Cause:** Each read its ban from the bucket while it held the shop's turn.
- **Fix:** Before a held stream queues for a turn, it asks the sequencer for its tenure, and reads its ban then if that has changed. The look inside the turn stays, for a change that comes later. Requests that are queued at that moment still take it one by one.
- **Test:** `test_a_sale_passes_one_that_waits_to_read_its_ban`.
- **Cost:** One more round trip to the sequencer before the first write of a transaction that began in an earlier request. Batches are not affected. Not measured.
