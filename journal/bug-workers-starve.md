# Live workers lost their volumes through as few as two nodes (open past seven)

- **Found by:** an independent test of the connectors, by a model.
- **How it showed:** With no fault, heartbeats through four nodes were up to 33 s apart, and shares moved. Commits came twice.
- **Cause:** A consumer's object takes one write a second, and each second was an open race. One node could lose it ten times in a row.
- **Fix:** A node holds back by 80 ms for each second that its own last write is younger than 7 s, so the nodes go in a circle. One that has seen no rival holds back 100 ms, which lets a first rival in.
- **Test:** `workers_keep_their_shares_through_up_to_seven_nodes`.
- **Open:** With more nodes, even a perfect circle nears the lease's 10 s. It would take one node that writes for all, which was not built. `workers_keep_their_shares_through_more_nodes_than_a_lease_has_seconds` is expected to fail.
- **Cost:** Saves that follow each other take 0.1 s longer through one node, and up to 0.5 s longer through several. The order rests on clocks that agree to some 50 ms; otherwise it is the old race. Losers no longer wait a random time.
