# A sale was saved after its token's revocation had returned

- **Found by:** a model that read the code. The test then showed it on real processes.
- **How it showed:** Sales of a leaked token waited behind another writer's turn. `token --revoke` succeeded, the turn ended, and they were saved.
- **Cause:** The command waited 10 s, for the nodes to hear. A request that a node had let in just before it heard could run for 9 s more.
- **Fix:** `--revoke`, `--revoke-subject` and `--retire` also wait out a request's deadline. That covers every kind of request, those at another node's home, and nodes of 0.5.
- **Not taken:** Checking the token again before each sending. A commit is sent again inside the engine, and SQL runs on a node that never saw the token, so both would have to carry it. A sale whose token expires meanwhile would also get an unknown outcome.
- **Test:** `test_nothing_is_saved_for_a_token_once_its_revocation_has_returned`, and `a_retirement_waits_out_the_requests_that_got_in_before_the_nodes_heard`. The tests of the nodes' 10 s no longer go by the command's return, so they allow no more than before.
- **Cost:** The commands take 19 s.
- **What no wait can end:** A put that a failing bucket has been sent may land until the lane's next sequencer fences it. Its commits were ordered while their tokens held, and no later commit comes before them.
