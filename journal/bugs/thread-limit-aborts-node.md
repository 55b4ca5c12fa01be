# A node aborted when it could not start a thread

- **Found by:** an independent test of the core, by a model.
- **How it showed:** With a limit of 100 processes, SQL on 200 shops ended the node.
- **Cause:** Tokio panics when a pool with no thread cannot start one. Pools began empty, and emptied when idle.
- **Fix:** Every pool starts a thread with the node, and keeps its threads. Work then waits for one.
- **Test:** `test_sql_and_rows_go_on_at_a_limit_on_threads`.
- **Cost:** Idle threads stay, so a node keeps as many as its busiest moment needed.
