# A home or a reader without its bucket stopped work on healthy nodes

- **Found by:** independent tests of SQL and of recorded requests, by a model.
- **How it showed:** One node lost its way to the bucket and kept its peers. Each sale on a shop whose home it was failed after 8.5 s, through every node. Reads of its shards waited 4 s at each step.
- **Cause:** Nodes passed over only a peer that was silent, and this one answered pings.
- **Fix:** The answer to a ping says whether the node has the bucket. The failure detector calls a peer *unfit* if it is silent, or lacks the bucket while this node has it. Homes, readers and siblings all go by that.
- **Not chosen:** Blaming a home for each `UNAVAILABLE`, or a reader for each late answer. In an outage of the whole bucket or an overload, every node would then fetch every shop.
- **Wrong guess:** The time without an answer first grew with the bucket's usual time. An outage raises that, so the next fault was noticed late. And the first probe read `identity`, which missed a node that loses only the segments.
- **Tests:** `sick_nodes.rs` in the simulator, and `test_a_home_without_its_bucket_is_passed_over`.
- **Cost:** A node reads the bucket once a second while a peer has waited over 0.2 s for it.
