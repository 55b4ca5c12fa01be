# A new home made lost results again one page at a time

- **Found by:** a trace of [a lost zone](../lost-zone-in-sql.md#what-a-healthy-till-waits-for).
- **How it showed:** Sales that were saved just before their home was lost were answered last of all, up to 1.3 s after their shops were warm.
- **Cause:** A replay runs on the state before its commit. A new home's cache begins later, so each page came from the bucket by itself.
- **Fix:** The pages that the commit wrote are read together beforehand. Those that no commit has changed since come from the head.
- **Test:** `test_a_cold_node_makes_lost_results_again_from_its_cache`.
- **Cost:** A replay also reads up to 256 later commits. With more, or for a page that only those changed, it reads the past as before.
