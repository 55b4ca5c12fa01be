# A node that was stopping let a sale begin, and then dropped it

- **Found by:** an independent record of requests under upgrades and faults, by a model. 0.5 does it too.
- **How it showed:** Tills without a load balancer began interactive sales on a node after its SIGTERM. At each stop a few got `STREAM_EXPIRED`, long before the 2 s that the manual gives them. Nothing of them was saved.
- **Cause:** The node waited for one moment with no open transaction. It turned away other nodes' new transactions, but not its own clients'.
- **Fix:** From the end of `--drain`, a request that would leave a new transaction open gets `UNAVAILABLE`, as a new turn already did.
- **Test:** `test_a_stopping_node_finishes_open_sales_and_begins_no_other`.
- **Cost:** None.
