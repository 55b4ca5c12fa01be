# Python's streams never left a frozen node behind a proxy

**Found by** an independent test of the clients, by a model.

**How it showed.** `transact` and feeds waited for ever, though a second node was healthy.

**Cause.** Streams relied on pings, which an HTTP/2 proxy answers itself.

**Fix.** A wait on any stream ends after 12 s of silence. Each silence doubles that node's limit for ten minutes, so that a large message still gets through a slow link.

**Cost.** One thread while a stream waits. Not measured.

**Test.** `test_a_stream_leaves_a_node_that_is_silent` in `python/tests/test_sessions.py`.

**A commit went to the frozen node again,** as a review by a model found. So a sale that lost its node at its commit took 18 s behind nginx, against 6 s for one that had not begun. The transaction now leaves that node first, at no cost. `test_a_commit_whose_node_was_lost_goes_to_the_next_at_once` failed before.
