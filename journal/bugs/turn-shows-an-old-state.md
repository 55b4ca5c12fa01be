# A turn showed a state from before acknowledged commits

- **Found by:** a review of the design, and a check of a record under faults, both by models.
- **How it showed:** After a link's hiccup, or on a sequencer that had been paused or cut off, an HTTP turn gave old pages and `BEGIN IMMEDIATE; SELECT` old rows. A saved sale that was sent again got a constraint's error in place of `ALREADY_SAVED`. Nothing wrong was saved.
- **Cause:** A grant needs no lease, and a node seats all who wait when it arrives, also those who came after it was made. HTTP, SQL and the Rust client asked only whether the state was saved. A Rust `Attempt` without a turn saw whatever its node had.
- **Fix:** The engine asks for a fresh head as a writer queues, and takes further turns until one has that head (`current_turn`). So every face gets it, and clients of 0.5 too. Only a batch of SQL opts out, as it ends in a commit or a confirmation. If it stays open after all, its results wait for the head. A Rust `Attempt` without a turn reads the head first, and each later attempt must reach the one before.
- **Test:** `stale_turns` in `sim`, whose audit now judges every turn, `test_sql_stale_turns.py`, and `an_attempt_on_a_node_that_is_behind_sees_all_acknowledged_commits`. The model of freshness has two rules for turns.
- **Not chosen:** A lease on grants leaves the late grant. One call for "saved and current" that each face makes can be forgotten, and would ask inside the turn. So "current" is the default, and "saved" stays with the faces, as clients may opt out of that.
- **Cost:** One more question to the sequencer for each turn that a client asks for, sent beside the wait. One more round trip for a Rust `Attempt` without a turn. Tests that take turns while a put is stuck now leave the manifest readable.
