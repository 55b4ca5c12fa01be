# Healthy tills counted as errors

- **Found by:** a trial as a chain's engineer, by a model.
- **How it showed:** 80 good sales through the extension added about 630 `no_such_lsn` errors to the status and the metrics.
- **Cause:** A writer waits until the commits before its turn are saved. The Rust client did so by asking for their LSN every 5 ms until it existed, and the node counted each refusal.
- **Fix:** The client asks for the head, and for the LSN only once the head has passed it. Leaving that code out of the count would have hidden a program that really asks for a wrong LSN.
- **Test:** `test_tills_that_wait_for_each_others_commits_count_as_no_errors`.
- **Cost:** One more request if another writer's commit has followed, which a turn on the whole volume rules out.
