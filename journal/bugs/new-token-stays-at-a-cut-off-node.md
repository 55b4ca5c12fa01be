# A till with a new token never left a node that had missed the rotation

- **Found by:** an independent test under faults, by a model.
- **How it showed:** One node of three was cut off from the bucket during `token --rotate`. A till with a new token asked it first, was told `unauthenticated`, and gave up.
- **Cause:** The node could not tell a secret that it lacked from a forged signature.
- **Fix:** Peers tell such a node the number of their newest secret. While it lacks that one, it answers `unavailable` for a token that it cannot accept.
- **Not taken:** Saying so whenever its identity is old. A retired token would then get that answer too.
- **Test:** The till in `test_a_node_with_only_a_retired_secret_loses_its_open_links`.
- **Cost:** None.
