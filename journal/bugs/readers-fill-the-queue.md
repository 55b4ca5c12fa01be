# Readers filled the queue for turns

- **Found by:** an independent test of guards and limits, by a model.
- **How it showed:** One session with a token that only reads had every transaction on its volume refused.
- **Cause:** A stale `confirm` joined the queue unchecked, and a full queue refuses every new transaction.
- **Fix:** At most 96 of the 256 places go to attempts that write nothing.
- **Test:** `readers_that_queue_for_turns_do_not_shut_writers_out`.
- **Cost:** Past that, a read-only transaction that lost gets `overloaded`, and its client tries again.
