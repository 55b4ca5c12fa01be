# A transaction with a note could not bring a deleted volume back

- **Found by:** the checker of an independent test under faults, by a model. It was first taken for the documented refusal. No release has it.
- **How it showed:** One transaction with `fencepost_note()`, alone in its request, got `INVALID`, as if the request committed another one too. It created the tables of a volume that had been deleted.
- **Cause:** A request's commits were counted as the rise of SQLite's change counter, from 0 in an empty file. But there SQLite counts on from the last file that the connection saw.
- **Fix:** The disk counts the writes that change the counter.
- **Test:** `test_the_transaction_that_makes_a_volume_may_have_a_note`.
