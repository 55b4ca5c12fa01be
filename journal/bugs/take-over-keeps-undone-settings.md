# A backup that was taken over kept settings that a recovery had undone

- **Found by:** an independent test of the operator's tools, by a model, after this release's first fixes.
- **How it showed:** A retention was set by mistake, and `recover --time` undid it. After `backup --take-over`, every generation still had that retention, and a stray consumer. The next recovery brought both back, and its nodes dropped history.
- **Cause:** A backup keeps its last copy of a setting that the source lacks, since nodes delete none. That reason does not hold for another copy of the cluster.
- **Fix:** A take-over starts with only what must never go back: the secrets, the revoked tokens and the bans.
- **Test:** `a_take_over_brings_back_no_setting_that_a_recovery_has_undone`.
- **Cost:** A take-over reads the source's lineage twice.
- **A lead that was wrong:** By reading, this seemed to drop the last good copy of a setting that is damaged in the new cluster. But a take-over stores nothing after any fault. `a_take_over_drops_no_last_good_copy_of_a_damaged_setting` passed with no change.
