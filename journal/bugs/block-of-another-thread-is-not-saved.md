# Another thread's `with` block was not saved

**Found by** an independent test of the clients' fixes, by a model.

**How it showed.** Two threads shared a connection. One's block ended well during the other's, which then raised, and both were undone.

**Cause.** An earlier fix made inner blocks savepoints, and took any second block for an inner one.

**Fix.** Open blocks belong to one thread or asyncio task. Another thread waits for up to 30 seconds. Another task of the same thread cannot wait, and is refused.

**Rejected.** A reentrant lock: it cannot tell tasks apart, and frameworks end blocks in other threads. Letting the second block commit, as before: that saves half of the first.

**Cost.** A block that waits for another thread's block on the same connection now fails. Speed not measured.

**Tests.** The three `test_a_block_` tests that name a thread or a task, in `python/tests/test_connect_paths.py`.
