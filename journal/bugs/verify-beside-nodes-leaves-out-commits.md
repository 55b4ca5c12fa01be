# Beside running nodes, `verify` left out saved commits

- **Found by:** An independent test of the fixes to the bucket, by a model.
- **How it showed:** Two seconds after a sequencer was stopped, `verify` reported a whole bucket with no volumes, though six had been saved. Nothing was lost. Release 0.3 does the same.
- **Cause:** It read the manifests, then the segments, and last the logs. A compaction in between deleted the slots, and a walk ends at a missing slot. The audit would have shown that, but it drops its verdict when the manifest has changed. For the same reason a busy lane's real damage passed. A merge in between made it call a sound bucket damaged.
- **Fix:** It reads the logs first, and believes a walk only if the newest floor lies on its path. The histories come from manifests that are read after that. A step that fails is tried again with newer manifests, without what it has found whole. Damage counts if no manifest has changed, or if newer ones lead to the same damage. After 32 tries of one step it says that it cannot keep up.
- **Not chosen:** To start all over. A bucket that takes longer to read than a young segment lasts would never be finished.
- **Test:** `verifying.rs` in `sim`. All four failed before. No test reaches the limit of 32 tries.
- **Cost:** It holds the uncompacted commits of all lanes at once, where it held one lane's. It reads the manifests twice more. Of two damaged objects, it may now name the other first.
