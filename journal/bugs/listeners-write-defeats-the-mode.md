# A listener's `PRAGMA optimize` failed together with `fencepost_mode`

- **Found by:** an independent test of the reworked Python driver, by a model.
- **How it showed:** With such a `connect` listener, SQLAlchemy raised as it set the mode of a new connection. It worked on 0.7.
- **Cause:** The pragma writes, so it began a transaction, in which [the mode cannot change](driver-ignores-the-mode.md). The dialect ended only a listener's queries.
- **Fix:** The dialect commits whatever those listeners have run, as a connection first leaves the pool.
- **Rejected:** Committing whenever the mode changes, which would save what an earlier user had left uncommitted.
- **Test:** `test_a_listener_for_new_connections_defeats_no_option`, and the one after it.
- **Cost:** One commit for each new connection whose listener writes.
