# One key that hung kept every lane away after a start of all nodes

- **Found by:** an independent test of the fixes to the bucket, by a model. [The audit](stale-bucket-passes-verify.md) had caused it.
- **How it showed:** No lane was taken while any lane's manifest could not be read. A lane was not taken while one of its shards could not be listed.
- **Cause:** The audit needed both, since either may show that a manifest is stale.
- **Fix for a shard:** After 6 s the lane is taken, and the claim of its manifest puts the shard in doubt. The mark goes with the shard through takeovers and moves. The shard stays closed, and is not swept, until its folder has passed the check.
- **Fix for a manifest:** It could show that a shard has moved to that lane. Commits made there are in the shard's folder or in that lane's slots, so the node reads the slots instead. Without such commits either lane may serve the shard, but not both. So the audit now refuses both of two holders, and a lane that goes on leaves a note which makes the other read its manifest. A gift that no running giver has announced is put in doubt, and the giver's notes are heeded.
- **Test:** The two tests in `sim`'s `ailing` that end in `after_a_start_of_all_nodes`. For safety, `a_shard_that_could_not_be_listed_is_not_served_from_an_older_manifest`, and the tests of passing by in `log/tests/log/audit.rs`.
- **Attempts:** The first version listed a doubted shard again before the lane started. That took 6 s more, in which other new nodes got no answer through the inbox and deposed it, without end. Hung segments did the same without any doubt (`a_node_that_waits_for_a_shards_heads_is_not_deposed_by_others_that_have_just_started`). A sequencer that says that it is still taking the lane now gets 8 s.
- **A gap in it:** The note did not bind a lane that was running, and a stale manifest was served if only the one that hung showed it. [Notices of gifts](stale-manifest-passes-a-running-lane.md) end both.
- **What is left:** A lane still waits if the other's slots hang too, or have a commit of one of its shards, as for some seconds after a move. If a stale manifest shows only in a shard's folder that hangs, the lane's other shards are served and written to. Their own folders have passed the check, and the shard in doubt stays closed. No commit in the bucket is lost by that, but the right manifest can then no longer be put back alone. Nothing that can be read tells such a bucket from a sound one, so the only other way is the wait that this fix ended.
- **Cost:** Format 4 gains the doubt and the notes. An adoption after a crash takes two more listings. Not measured.
