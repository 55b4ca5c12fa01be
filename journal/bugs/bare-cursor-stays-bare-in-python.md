# A Python worker's cursor had no checksum after a skip

- **Found by:** an independent test of feeds, by a model, from reading.
- **How it would show:** If the bucket was put back before that volume's next commit, the worker would not get `diverged`.
- **Cause:** A heartbeat's answer gives only the LSN of a skip, and the feed ignored the checksum that its next stream gave.
- **Fix:** A cursor without a checksum takes the one that a stream starts with, as in Rust. A node gives one if the state is its head or in its window.
- **Test:** `test_a_bare_cursor_takes_the_checksum_that_the_next_stream_gives`.
- **Cost:** None.
