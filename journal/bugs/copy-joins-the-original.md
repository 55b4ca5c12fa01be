# A node on a copy of the bucket joined the original

- **Found by:** an independent test of the operator's tools, and one of the core, by a model.
- **How it showed:** Commits were acknowledged into the other cluster's bucket, in either direction, and an upload damaged the original for good.
- **Cause:** Peers proved only the secret, which a copy has too, and the copy's manifest names the original's sequencer.
- **Fix:** Each process leaves a random mark under `nodes/`. Two processes exchange nothing until each has found the other's. They then share group ids in memory, so that nodes with a common peer need no read, as in a takeover.
- **Test:** `a_node_on_a_copy_stays_apart_from_the_original`, `nodes_of_a_bucket_and_of_a_copy_with_its_marks_refuse_each_other`, `nodes_that_share_a_peer_need_no_read_to_trust_each_other`.
- **Attempts:** Checking the answerer's mark only after its answer was ruled out: on a copy of a live bucket it would already have run the SQL that it was sent.
- **Cost:** Peer protocol 4. A put at each start, and a read and a second dial at a node's first contact (not measured). A node that is killed leaves one small object.
