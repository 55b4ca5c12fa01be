# A worker got commits again that it had marked

**Found by** an independent test of the connectors, by a model.

**How it showed.** It happened when a worker's share shrank and grew again within a heartbeat or two.

**Cause.** The volume came back from its saved cursor, while the worker's last mark was still unsaved.

**Fix.** Before it opens another share, a worker waits until its marks in volumes that it no longer follows are saved.

**Test.** `test_a_worker_saves_its_marks_before_it_regains_their_volume` in `python/tests/test_feed_resumption.py`. `a_worker_saves_its_marks_before_it_regains_their_volume` in `crates/fencepost/tests/client/feeds.rs` does the same for Rust.

**Cost.** Such a change of share waits for up to two heartbeats.
