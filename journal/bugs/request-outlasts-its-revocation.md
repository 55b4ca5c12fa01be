# A sale was saved after its token's revocation had returned

- **Found by:** a model that read the code. The test then showed it on real processes.
- **How it showed:** Sales of a leaked token waited behind another writer's turn. `token --revoke` succeeded, the turn ended, and they were saved.
- **Cause:** The command waited 10 s, for the nodes to hear. A request that a node had let in just before it heard could run for 9 s more.
- **Fix:** `--revoke`, `--revoke-subject` and `--retire` also wait out a request's deadline. That covers every kind of request, those at another node's home, and nodes of 0.5.
- **Not taken:** Checking the token again before each sending. A commit is sent again inside the engine, and SQL runs on a node that never saw the token, so both would have to carry it. A sale whose token expires meanwhile would also get an unknown outcome.
- **Test:** `test_nothing_is_saved_for_a_token_once_its_revocation_has_returned`, and `a_retirement_waits_out_the_requests_that_got_in_before_the_nodes_heard`. The tests of the nodes' 10 s no longer go by the command's return, so they allow no more than before.
- **Cost:** The commands take 19 s.

## A put that the bucket holds back

- **How it showed:** A commit timed out, its node was killed, and `token --revoke` succeeded. The bucket then carried out the put, and the sale was saved.
- **Cause:** No wait ends such a put. Only a fence does, and no node was left to write one.
- **Fix:** After its wait, the command leaves a *knock* in each lane's inbox: an entry that announces no mailbox. A sequencer goes past it once its batches are durable, and its manifest says how far it has read. If neither that nor a takeover shows within 10 s, the command fences the lane as a successor would, and leaves it free. If it cannot, it fails and says that a commit may still be saved (`log/src/draining.rs`).
- **Not taken:** Always fencing, which would depose every sequencer and lose open turns. Only failing, which would make a paused or crashed cluster fail each revocation.
- **Tests:** `test_nor_by_a_put_that_the_bucket_has_held_back`, `a_knock_is_answered_once_the_lanes_commits_are_saved_and_deposes_nobody`, `a_lane_that_answers_no_knock_is_fenced_before_its_held_put_lands`.
- **A test was changed:** `a_damaged_lane_keeps_no_revocation_out_of_the_backup` now expects the command to fail beside the damaged manifest. The revocation is still stored and backed up.
- **Cost:** About a second more, or 10 s with no node. One put of an entry and one of the manifest for each lane. The command needs the right to write under `lanes/`.
- **With 0.5:** Its sequencer passes a knock at once, which shows only that it lives. It leaves its lane if its puts hang for a few seconds.
