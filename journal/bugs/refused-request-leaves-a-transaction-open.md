# A request that was refused unread left its transaction open

**Found by** an independent test of SQL, by a model.

**How it showed.** After a NaN argument or a body over 16 MiB, `COMMIT` with the old baton saved the earlier half of a transfer.

**Cause.** Those errors came before the baton was read, so nothing ended the stream.

**Fix.** Each body is searched for its baton as it arrives. If it is refused, the node ends that stream, here or at its holder. If the holder cannot be reached, the sequencer
is told to refuse the transaction's commit, and that is [banned](commit-sent-twice-called-unsaved.md). A node that reaches neither holder nor sequencer cannot do that, and [spends the baton](cut-off-node-leaves-a-transaction-open.md).

**Test.** `test_a_request_that_is_refused_unread_ends_its_transaction`.

**Cost.** A search up to the baton in each body, which clients send first. A refusal may wait 2 s for the rest of a body. Not measured.
