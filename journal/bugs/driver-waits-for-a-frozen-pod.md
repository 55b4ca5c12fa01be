# Behind a load balancer, a frozen node cost the driver 12 s

- **Found by:** a check against other systems' documents, by a model.
- **How it showed:** A query waited 12 s where the manual says 3. The other way round, the driver gave up on a living node's report after 12 s.
- **Cause:** The driver's probe went on a new connection, so a healthy node answered it. And no request could outlast the limit on silence.
- **Fix:** Each answer of SQL names its node, and any node answers whether that one is silent. The name is signed, so no client can make a node dial elsewhere. The query then took 2.5 s. A lone query may take the whole `timeout`.
- **Rejected:** A greeting on each new connection, which would cost every short-lived one a round trip.
- **Test:** `test_a_query_leaves_a_frozen_node_without_waiting_for_its_answer`, which also brings back a test that had been removed, and `test_a_lone_query_may_take_the_whole_timeout_on_a_living_node`.
- **Cost:** A signature and about 95 bytes in each answer. A connection's first request has no name to ask about. Behind a balancer it still waits 12 s, and a lone query now waits for `timeout`.
