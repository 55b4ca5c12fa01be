# Idle connections' buffers got a new request cut

- **Found by:** an independent check of the memory limit, by a model. 0.5 does it too.
- **How it showed:** Clients of a node of 1 GiB each send 240 kB over HTTP/1.1, and keep their connections. From about the 215th on, every third request is reset.
- **Cause:** A connection's read buffer stays counted, and is among the last to be evicted once it has brought a whole body. So the request that is arriving goes first.
- **Fix:** A buffer is spared only until its request is answered. It was first spared for 10 s at most, but a review, by a model, showed that a live feed then went before idle connections. So about 200 feeds on such connections can still get a request cut.
- **Tests:** `idle_connections_buffers_give_way_to_a_request_that_is_arriving`, over real sockets, and `buffers_that_have_long_been_idle_go_before_a_request_that_is_arriving`.
- **Cost:** With the buffers full, an idle connection that once sent over 8 KiB at a time is closed.
