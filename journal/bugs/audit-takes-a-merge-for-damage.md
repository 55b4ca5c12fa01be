# `verify` took a merge for damage while it compared a folder

- **Found by:** the simulator's `a_segment_that_is_merged_under_verify_is_no_damage`, when a change elsewhere shifted its random draws.
- **How it showed:** `verify` beside running nodes reported a young segment as missing. Nothing was damaged.
- **Cause:** if a shard's folder has a segment that its manifest does not list yet, the audit reads the listed ones to compare. A merge had deleted one. Every other step tries again under newer manifests, but this one only noted the shard as unchecked, which `verify` reports.
- **Fix:** a lane with an unchecked shard is audited again if the manifests have changed, until the same damage shows twice.
- **Cost:** one more audit of a lane that has real damage, while nodes run.
