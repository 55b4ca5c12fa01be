# gRPC's `Log` at the head ignored the checksum

- **Found by:** an independent test of the core, by a model.
- **How it showed:** A cursor from a lost history got an empty list, where a feed says `diverged`.
- **Cause:** The cursor was checked only against the next commit.
- **Fix:** With no next commit it is checked against the state.
- **Test:** `a_log_checks_its_cursor_at_the_head_too`.
- **Cost:** One more question for such a call.
