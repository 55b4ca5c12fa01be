# A revoked token went on committing through a node that had lost the bucket

- **Found by:** a review of earlier records, by a model.
- **How it showed:** `token --revoke` succeeded, and the token still committed through an edge node that reached its sequencer but not the bucket. So did an old token after `--retire`, if the node had lost the bucket during the overlap.
- **Cause:** Nodes learned of both only from the bucket.
- **Fix:** A node whose last read of `revoked` or `identity` is 6 s old asks one of its linked peers each second, on `/peer/ended`. It gets the list, and the number of the oldest secret that the identity still has. Lists are merged, so a late or old one takes no revocation back.
- **Test:** `test_a_token_also_ends_on_a_node_that_has_peers_but_no_bucket`.
- **Rejected:** Refusing all tokens while the list cannot be read, which would stop the shops of every such node. Having each node confirm in the bucket, by which one dead node would fail every revocation.
- **Cost:** One call a second for each node during an outage. Peers of 0.5 refuse the route. A node that reaches neither the bucket nor a peer still serves what it has cached to a revoked token. A running node remembers a revoked subject even if `revoked` is deleted.
