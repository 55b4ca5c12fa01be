# `erase` failed in the chart's pods

- **Found by:** an independent test of deploying, by a model, before the chart was released.
- **How it showed:** In a pod, `erase` failed for a shop with a full-text index.
- **Cause:** The command makes a temporary copy of the shop, and the pod's root is read-only.
- **Fix:** Each node's pod has an empty volume at `/tmp`.
- **Test:** `test_a_node_has_a_place_for_temporary_files`.
- **Cost:** None.
