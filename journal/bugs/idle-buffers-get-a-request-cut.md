# Idle connections' buffers get a new request cut (open)

- **Found by:** an independent check of the memory limit, by a model. 0.5 does it too.
- **How it shows:** Clients of a node of 1 GiB each send 240 kB over HTTP/1.1, and keep their connections. From about the 215th on, every third request is reset.
- **Cause:** A connection's read buffer stays counted, and is among the last to be evicted once it has brought a whole body. So the request that is arriving goes first.
- **Fix to try:** Spare a buffer only while its connection has a request. This has not been tried.
- **Test:** `buffers_that_have_long_been_idle_go_before_a_request_that_is_arriving` is expected to fail.
