# A retired secret went on committing over an open link between nodes

- **Found by:** an independent test of the manual's stated limits, by a model.
- **How it showed:** 15 s after `--retire`, a node that knew only the old secret still read new commits and made its own. The manual asked for a restart of each node.
- **Cause:** A peer proved the secret only when it connected.
- **Fix:** Each end keeps the other's last proof, and checks it again before the first frame or question after a retirement. In protocol 6 a link carries a new proof as soon as its sender has a new secret. That proof names the sender's role, so it cannot be sent back or used to dial. Idle connections for calls are not used again after a rotation.
- **Test:** `test_a_node_with_only_a_retired_secret_loses_its_open_links`. `test_no_sale_fails_in_a_rotation_and_then_the_old_keys_open_nothing` still passes.
- **Rejected:** Closing every link at a retirement, which would do that in each routine rotation.
- **Cost:** Two or three short locks for each frame, and a look at the clock during an overlap. It was not timed. A link to a node of 0.5 is closed at a retirement and dialled again, which can cost a transaction its turn.
