# A commit that needed over 11 s on its link never succeeded

**Found by.** An independent test of the clients, by a model.

**How it showed.** A commit of 20 MB at 10 Mbit/s gave `SQLITE_IOERR_COMMIT_ATOMIC`, with a timeout of 30 s or 90 s. One of 40 MB succeeded.

**Cause.** A commit of up to 32 MiB is one call, which had 11 s for its answer, counted from before its first byte. Settling sent it again under the same limit.

**Fix.** The call gets one more second for each 16 KiB, within the caller's timeout. Heartbeats still find a dead node in 3 s.

**Not chosen.** Streaming smaller commits would refuse them to a till's token, which may not upload. Timing the socket's progress
would miss the megabytes that wait in buffers.

**Test.** `a_commit_may_take_longer_on_its_link_than_a_node_takes_to_answer`.

**Cost.** A node that sends heartbeats and never answers holds a large commit for longer, at most until the timeout.

**Still so, by reading.** Such a commit must cross the link within the timeout, unlike a streamed one.
Behind a proxy that passes only gRPC, a ping that waits behind the upload can still end the session.
