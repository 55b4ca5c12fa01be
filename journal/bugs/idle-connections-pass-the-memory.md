# Idle connections took a node past its memory

- **Found by:** the manual, which exempted them. An independent test of old leads, by a model, then showed it.
- **How it showed:** Up to 19,000 tills each sent one commit over HTTP/2, and kept their connections. A node of 1 GiB passed that.
- **Cause:** Nothing counted a connection's own buffers. They take 25 KiB in HTTP/1.1, and took 50 in HTTP/2 after such a commit.
- **Fix:** Connections have a budget, in `node/src/bounds/connections.rs`. When it is full, the longest idle are closed. Clients' busy connections may take three quarters of it, and further ones get `overloaded`, so other nodes and health checks always get in. The same load leaves 1,619 connections and 578 MiB.
- **Tests:** `idle_connections` in `fencepost`'s `heap` tests, and `the_longest_idle_makes_room_and_busy_ones_always_leave_some` in `node`.
- **Cost:** A node of 1 GiB serves about 1,200 busy connections in HTTP/2, or 3,500 in HTTP/1.1. With the budget for consumers, it takes an eighth from what the others grow by between 1 and 10 GiB.
- **An independent check of that,** by a model, filled the busy connections with 1,230 quiet feeds, and every sale was refused. Feeds now leave a quarter of that room, as `feeds_leave_room_for_sales` tests.
- **Idle gRPC streams could take that quarter.** A `FollowMany` now starts only where a feed would. A session keeps its connection busy only while it has calls or attempts, so an idle one can be closed. Refusing sessions as feeds are would have refused Python's sales, as each opens one. The test is `idle_sessions_and_streams_without_feeds_leave_room_for_sales`.
- **A review of that,** by a model: an idle session was first subtracted from its connection's requests. When it was cancelled, a feed beside it lost its count, and such feeds filled the node. The session now holds the count itself. The test is `a_feed_keeps_its_connection_busy_after_a_session_there_is_cancelled`.
