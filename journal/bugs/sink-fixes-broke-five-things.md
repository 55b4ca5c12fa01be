# The fixes of the sink to Kafka and hooks broke five things

- **Found by:** an independent review of those fixes, by a model, before their release.
- **How it showed:** A hook that allows one request a second ended up with one row in each. A reader of 0.5 lost 299 of 501 rows when a table was left out of a snapshot that was cut short. A worker with `start_at_head` got a snapshot. A sink ran on though its only volume could not be read. A lone sink saved no cursor beside an expired shop.
- **Cause:** Every refusal halved a request. A fixed snapshot came again under its LSN, with other numbers. Fixing it made the consumer before its start did. A worker's feed never fails for one volume. Saves had meanwhile become all or none.
- **Fix:** Only a failure that may be the request's own halves it. Other tables take new snapshots unless a worker runs. The other three behave as in 0.5 again.
- **Left:** In a shop without a new commit the snapshot keeps its LSN, as in 0.5, so a change of tables needs [the new rule](changed-tables-renumber-a-commit.md). A worker of 0.5 [missed the skip of a snapshot](old-worker-misses-a-moved-snapshot.md).
- **Test:** `test_a_hook_that_asks_to_wait_gets_no_smaller_request`, `test_a_snapshot_that_comes_again_with_other_tables_is_a_later_one`, `test_a_worker_that_starts_at_the_heads_gets_no_snapshot`, `test_it_fails_if_its_only_volume_cannot_be_read` and `a_lone_worker_saves_its_marks_beside_an_expired_volume`.
- **Cost:** Two sinks that are no workers, and overlap with different tables, can again void each other's snapshots.
