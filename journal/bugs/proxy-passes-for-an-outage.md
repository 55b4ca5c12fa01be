# A proxy that could not pass a call on was taken for an outage

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** Behind nginx 1.31 with HTTP/1.1 alone, or with its default limit of 1 MB, `import`, `replica` and Python's `Client` tried for their whole 30 s.
  They then spoke of a "frame with invalid size" or an "invalid compression flag". Python called the outcome of a refused import unknown.
- **Cause:** Any failure that a node had not worded counted as a lost answer.
- **Fix:** Both clients name these two causes, and end a call once each node's address has shown one. A 413 leaves no doubt, as the proxy has not passed the request's end on.
  The error stays `unavailable`, so feeds and replicas outlive a proxy that is wrong for a while.
- **Test:** `proxies.rs` among the Rust client's tests, and `python/tests/test_proxies.py`. With nginx, each now ends within a second.
- **What is left:** The libraries tell these causes only in words, and Rust's sometimes says only "connection closed". A small import that had left whole before the answer in HTTP/1.1 stays in doubt. To Rust, a proxy that takes HTTP/2 and passes it on as HTTP/1.1 looks like a broken connection, so calls take their timeout.
- **Cost:** A call no longer waits for such a proxy to be mended.

**The fix went too far,** as a review by a model found: a balancer's own 503 during a restart ended calls at once. Rust now gives up only if the node answers a question by another way, and Python only at an address that has never served. `a_balancers_own_page_is_waited_out_while_its_node_is_away` and `test_an_address_that_has_served_is_waited_for` failed before.

**That mend missed streams,** as a rerun of the review's script showed: a Python client that had only called `transact` counted as never served. Any answer now counts. `test_so_is_one_that_has_served_only_a_stream` failed before.

## A proxy that passes calls on as HTTP/1.1

- **How it showed:** Behind nginx 1.22 with `proxy_pass`, Python's `transact` took 88 s of its 30, and said only that the node was silent.
- **Cause:** Such a proxy holds a stream back until its request ends. The node seemed alive, as a refusal has no trailers to lose, so each silence [doubled the next limit](commit-times-out-on-a-slow-link.md).
- **Fix:** At a stream's first limit, the client asks for a listing of one volume. If that comes without trailers while the node still answers, it names the proxy and ends the call. With nginx, `transact` ends after 13 s. Calls without a stream take their timeout, and suggest the cause.
- **An attempt, undone:** Any answer without trailers ended its call at once. But gRPC sometimes reports nginx's page of 502 so, and tills behind a sound proxy failed when their node restarted. A review by a model found that, and `test_an_answer_that_is_cut_short_is_tried_again` failed with it.
- **Not chosen:** To have nodes refuse gRPC over HTTP/1.1. Some calls work through a proxy that does not buffer.
- **Test:** `test_one_that_passes_calls_on_as_http_1_is_named_at_the_first_silence`, which failed before.
- **Cost:** That listing, which can put off a try on another node by 3.5 s.

## A balancer's page of 502, 503 or 504

- **Found by:** an independent test of the clients, by a model, also with HAProxy 2.6.
- **How it showed:** A command that started during such a page gave up at once. One page failed a till's query, although the next connection reached a live node. Both blamed HTTP/1.1.
- **Cause:** The status of a refused upgrade was dropped, and gRPC was tried. When the probe's upgrade then passed, that counted as proof that the call never could.
- **Fix:** Both clients take these statuses as they take a refused connection, wherever they meet them. A failure to open a session or a stream of feeds is never final, as the next upgrade may pass.
  gRPC is still tried after such a page, since a proxy that passes only gRPC may answer an upgrade so. The probe stays for other calls, as Rust's HTTP/2 cannot read a page in HTTP/1.1.
- **Tests:** `a_command_waits_out_a_balancers_page_whether_one_comes_or_several`, `so_it_does_with_a_page_in_http_2` and `test_a_balancers_page_is_waited_out_at_the_first_call_too`. All failed before.
- **Cost:** Behind a balancer that has no node at all, a command takes its timeout to fail.
