# A stale manifest was served while the only manifest that showed it hung

- **Found by:** A review of [the fix that lets a lane pass another by](audit-waits-for-everything.md), by a model.
- **How it showed:** In the simulator, the first lane's manifest from before a move was put back, and the receiver's manifest hung. A new node took the first lane and saved a commit in a shard that the receiver had.
- **Cause:** A quiet shard's move was recorded only in the two manifests. The note that a passing lane leaves binds only a later takeover, and not a sequencer that runs.
- **Fix:** Before a lane gives shards away, it leaves a notice in the receiver's folder, with the counter of the manifest that will record the gift. An earlier manifest does not pass that receiver by, whether the receiver's manifest hangs or is lost. Nor does a manifest of an earlier format, as those releases left no notices.
- **Not chosen:** To wait only if the other sequencer shows life. One that is paused shows none, and its standby takes over without an audit. To wait for every manifest is safe too, but one key would again keep all lanes away.
- **Test:** `a_manifest_from_before_a_move_is_not_served_while_the_receivers_hangs` in `sim`, which failed before. The last three in `log/tests/log/audit.rs`. One of those was the expected failure, and now makes its move with a notice, as a lane does.
- **What is left:** A copy that lacks the notice, as a copy of a live bucket may, has only the earlier checks. A notice proves no move, so it is not used against a manifest that can be read. If both manifests are put back under a running receiver, nothing shows it until that one writes its own.
- **Cost:** A move takes one more put for each receiver, before its shards close, and a listing and a delete in the background. One small object stays for each pair of lanes. At the first start after an upgrade, a manifest that hangs or is lost keeps all lanes away. The path of a commit is unchanged.

Two manifests that are put back are [now refused](old-manifest-is-served.md).
