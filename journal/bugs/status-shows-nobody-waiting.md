# The status showed nobody waiting in a stopped shop

- **Found by:** a trial as a chain's engineer, by a model.
- **How it showed:** One program stalled inside a transaction, and ten sales waited behind it. `fencepost status shop` said "0 waiting".
- **Cause:** The count was the sequencer's. A node takes one turn for all its writers and queues them itself, so the sequencer saw none of the holder's, and one for all those of any other node.
- **Fix:** The sequencer also names the nodes that wait. The status asks each node at work on the volume for its own queue, in the call that already fetched its costliest statements.
- **Test:** `test_it_counts_the_writers_that_wait_on_every_node`. It has seven waiters on two nodes.
- **Cost:** None outside that command. A busy shop's spare seats count as waiters for the 30 ms that they last. A node of 0.6 still counts as one, or as none.
