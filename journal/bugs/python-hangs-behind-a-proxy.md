# Python's streams never left a frozen node behind a proxy

**Found by** an independent test of the clients, by a model.

**How it showed.** `transact` and feeds waited for ever, though a second node was healthy.

**Cause.** Streams relied on pings, which an HTTP/2 proxy answers itself.

**Fix.** A wait on any stream ends after 12 s of silence. Each silence doubles that node's limit for ten minutes, so that a large message still gets through a slow link.

**Cost.** One thread while a stream waits. Not measured.

**Test.** `test_a_stream_leaves_a_node_that_is_silent` in `python/tests/test_sessions.py`.
