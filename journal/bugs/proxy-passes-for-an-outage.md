# A proxy that could not pass a call on was taken for an outage

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** Behind nginx 1.31 with HTTP/1.1 alone, or with its default limit of 1 MB, `import`, `replica` and Python's `Client` tried for their whole 30 s.
  They then spoke of a "frame with invalid size" or an "invalid compression flag". Python called the outcome of a refused import unknown.
- **Cause:** Any failure that a node had not worded counted as a lost answer.
- **Fix:** Both clients name these two causes, and end a call once each node's address has shown one. A 413 leaves no doubt, as the proxy has not passed the request's end on.
  The error stays `unavailable`, so feeds and replicas outlive a proxy that is wrong for a while.
- **Test:** `proxies.rs` among the Rust client's tests, and `python/tests/test_proxies.py`. With nginx, each now ends within a second.
- **What is left:** The libraries tell these causes only in words, and Rust's sometimes says only "connection closed". A small import that had left whole before the answer in HTTP/1.1 stays in doubt. A proxy that takes HTTP/2, and passes it on as HTTP/1.1, looks like a broken connection.
  So `replica` took its timeout there, and Python's `transact` had not ended after 50 s, as it [allows for a slow link](commit-times-out-on-a-slow-link.md).
- **Cost:** A call no longer waits for such a proxy to be mended.

**The fix went too far,** as a review by a model found: a balancer's own 503 during a restart ended calls at once. Rust now gives up only if the node answers a question by another way, and Python only at an address that has never served. `a_balancers_own_page_is_waited_out_while_its_node_is_away` and `test_an_address_that_has_served_is_waited_for` failed before.
