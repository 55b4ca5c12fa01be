# Manifests that were put back gave an LSN out twice

- **Found by:** reading, and then shown by a test of the project's own leads, by a model.
- **How it showed:** An heir that had been paused served a manifest from before five commits. With both manifests from before a move, two lanes acknowledged the same LSNs, and `verify` passed.
- **Cause:** An heir compared the manifest only with the last that it had heard of. A running lane looked only whether its manifest was there. Nothing but the two manifests proved a move, and `verify` did not ask whether a lane carries the shards in its log.
- **Fix:** A lane records its manifest's counter in `lanes/NN/counter` when it frees objects or moves shards. An heir whose manifest is older makes the full audit, and a manifest from before an adoption is damaged. A running lane stops within a second if its manifest is older than its own. The audit, and so `verify`, refuses a commit in a lane that does not carry its shard.
- **Test:** `an_heir_that_was_paused_serves_no_older_manifest`, `a_lane_stops_if_an_older_manifest_is_put_under_it`, `both_manifests_from_before_a_move_are_refused`, `a_commit_in_a_lane_that_does_not_carry_its_shard_is_damage`.
- **Not chosen:** To audit whenever the heir has not heard for a few seconds. That rests on its clock, and slows the takeovers of a loaded cluster.
- **What is left:** The record is written in the background, and not by 0.5. If it is put back too, only the earlier checks remain.
- **Cost:** A read and a put for each compaction, and one more read in a takeover, beside the manifest's. Release 0.5 ignores the object.
