# A recovery that woke marked the live cluster as a copy

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** `recover` was paused near its end, and run again. Nodes started, and the operator confirmed the consumers. Then the first one woke. Backups were refused from then on, and after a node's restart every named consumer got `diverged`.
- **Cause:** A recovery only creates objects, as it may be woken at any time. But it replaced `lineage`.
- **Fix:** It marks only a prefix whose `lineage` is still empty.
- **Test:** `a_recovery_that_wakes_marks_no_prefix_on_which_nodes_run`.
- **Cost:** None.
