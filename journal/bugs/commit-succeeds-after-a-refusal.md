# `COMMIT` succeeded after `STREAM_EXPIRED`, and nothing was saved

- **Found by:** an independent test under faults, by a model. Release 0.7 has it too.
- **How it showed:** A till had only read in its transaction. Its node lost the holder for a moment, so its `INSERT` got `STREAM_EXPIRED`. It went on, and its `COMMIT` succeeded. That was 2 of 9,428 sales in a run with four cuts.
  The model of streams then showed a second form: after a `COMMIT` that was refused so, a lone write succeeded inside the old transaction, and was never saved.
- **Cause:** A refusal left the baton open if its node took the transaction for ended, and counted on the holder to refuse what came next. But "ended" also stood for a ban, which a holder meets only when it has something to save.
  It stood for more cases in which the holder had heard nothing: a token that only reads, a `COMMIT` that never left the node, and a request to another volume.
  The models missed it, as one had no bans, and the other had no transaction that only reads.
- **Fix:** Every refusal spends the baton of an open transaction, so no node has to know what the holder has. The two kinds of refusal are gone. That also holds with a holder of 0.7, which reads the mark. A refusal that a node of 0.7 makes itself still has the bug.
  After a request that broke off, the next with the same baton goes on only if the holder itself has confirmed the end.
  Marking only the bans would have kept the distinction, which each new path had to get right.
- **Test:** `test_a_holder_that_has_heard_of_no_refusal_goes_on_with_nothing`, and the model's `needs_ban_spends_the_baton_too`.
- **Cost:** If the holder cannot be reached, the `ROLLBACK` after a refusal waits for a cancel of its own, for a second at most, and is refused if that fails.
- **Left:** A client that never gets the refusal keeps its old baton. If it then sends `COMMIT`, which the manual forbids, a holder that nobody could reach still accepts a transaction that has only read. To know better, each such `COMMIT` would have to read the bucket.
