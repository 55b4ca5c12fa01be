# Live workers lost their volumes when their heartbeats went through several nodes

- **Found by:** an independent test of the connectors, by a model.
- **How it showed:** With no fault, heartbeats through four nodes were up to 33 s apart, and shares moved. Commits came twice.
- **Cause:** A consumer's object takes one write a second, and each second was an open race. One node could lose it ten times in a row.
- **First fix:** A node holds back by 80 ms for each second that its own last write is younger than 7 s, so the nodes go in a circle. Past seven nodes, even a perfect circle nears the lease's 10 s.
- **Second fix:** The object names the node that wrote it last. For 3 s, others hand their saves to that node, so one writes for all. A node that gets no answer in 2.5 s tries the next writer, and then takes its place in the circle. A save that arrives after its sender has given up, or after a removal, is dropped.
- **A gap in it:** That held only for saves that were handed over. An independent test of the fix, by a model, had a node's own save bring a removed consumer back after those 2.5 s. It now holds for all.
- **Not chosen:** Handing saves to a sequencer, which would put every consumer behind a load balancer on the hubs. A longer lease, which delays every takeover.
- **Test:** `crates/consumers/tests/turns.rs`, which also passed on 40 other seeds, and `python/tests/test_shared_saves.py`. With 32 workers on 16 real nodes, the longest gap between heartbeats fell from 12.3 s to 3.4 s.
- **Third fix:** Nodes that cannot dial each other had only the circle. On 16 real nodes that advertised closed ports, heartbeats were up to 34 s apart, and shares changed 40 times in 30 s. A node's second handover now also goes to a sequencer, which never hands saves on, and so becomes the writer. The same run then had gaps of 2.4 s, and no change. The test is `workers_keep_their_shares_through_any_number_of_nodes_that_reach_only_a_hub`.
- **A wrong first try:** The second handover went to the sequencer alone. `workers_keep_their_shares_when_the_hub_is_silent` showed that shares then moved if the writer died too.
- **Later:** More than seven nodes that can dial neither each other nor that sequencer had only the circle. They now [write out of turn](isolated-nodes-outlast-a-lease.md).
- **Cost:** A sequencer writes for a consumer that it has heard of in this way, or from its own clients. A new kind of consumer object, and a new route between peers. Saves that follow each other take 0.1 s longer. One waits up to 5 s more where packets to the last writers vanish.
