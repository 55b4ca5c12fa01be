# A streamed commit kept its messages in memory

- **Found by:** an independent test of guards and limits, by a model.
- **How it showed:** 8,000 bytes of writes held 2 GiB, also after the connection had closed.
- **Cause:** Each write was a slice of the message that brought it.
- **Fix:** Streamed writes are copied, by the same function as the others.
- **Test:** `a_streamed_commit_keeps_only_its_writes`.
- **Cost:** One more copy of each streamed byte. Not measured.
