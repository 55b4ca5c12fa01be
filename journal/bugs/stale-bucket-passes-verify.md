# A stale or partial bucket passed for whole

- **Found by:** an independent test of the operator's tools, and one of the core, by a model.
- **How it showed:** After an old manifest was put back, a copy lacked `lanes/`, or a copy was written over a newer prefix or taken from a live one, `verify` said whole. Nodes gave LSNs out again, and deleted the segments with the lost commits.
- **Cause:** Everything was read from the manifests outwards. Nothing looked at what else the bucket held.
- **Fix:** One audit compares a lane's manifest with other lanes' claims, its epochs' folders, and its shards' unlisted segments. `verify` runs it for all lanes, and a node before it takes a lane that it has not seen running. A verdict counts only if the manifest has not changed meanwhile. Sweeps and the collection of epochs make the same checks before they delete, and a manifest below an epoch that a node has seen is damage. The manual's steps now empty the prefix.
- **Test:** `cli/copies.rs`, `log/tests/log/audit.rs`, `a_sweep_deletes_nothing_if_a_leftover_is_ahead_of_what_its_tenure_found`, `nodes_call_a_manifest_damaged_that_is_older_than_an_epoch_they_have_seen`.
- **Attempts:** The first version used the ordinary listing, which is sent again only after half a minute. Seeded runs with lost requests then stalled, hence `Store::list_soon`.
- **A gap in the first fix:** An independent test of the fix, by a model, removed a receiver's folder while the giver still had the gifts' segments, and nodes adopted them again. A node had listed only the shards that its lane held. It now lists those that it was given too (`transfers_are_not_adopted_again_when_their_receivers_folder_is_lost`).
- **A control that no longer passes:** The case with a live copy had a control in which no shard moved, but `shards/` was still copied seconds after the first lane's manifest. That copy has segments with commits that no manifest leads to, exactly as after an old manifest is put back, so it is now refused too.
- **Cost:** The first takeover after a start of all nodes lists `lanes/` and each shard of the lane, which adds a few round trips (not measured on a large bucket). It also [waited for what it could not read](audit-waits-for-everything.md). Other takeovers are unchanged.
