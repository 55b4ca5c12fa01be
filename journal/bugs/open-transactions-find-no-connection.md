# Sales that had begun were refused for want of a connection

- **Found by:** an independent test of faults, by a model. It was never released.
- **How it showed:** With a limit of 1,024 open files, 1,500 tills on three nodes saved about 1,100 sales in 20 s, and over 2,000 were refused halfway. One node ran out of files.
- **Cause:** The limit on busy connections was applied before the baton was seen. Requests that waited for a lock filled it, and the lock's holder was refused. A node also admitted 1,024 transactions however few files it had.
- **Fix:** A request that finds no room gets a second to show the baton of a held stream, and then passes. A node has at most one place for every four files. The same load saved 14,358, and none failed after its `BEGIN`.
- **Test:** `test_an_open_transaction_goes_on_while_busy_connections_fill_their_room`, and `test_a_node_with_few_open_files_admits_few_transactions`.
- **Cost:** That baton's signature is checked only later. So a client with a token can take the connections that are kept for other nodes, by sending false batons slowly.
