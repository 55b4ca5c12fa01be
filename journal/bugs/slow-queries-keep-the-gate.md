# One transaction of slow queries stopped the shop for as long as it liked

- **Found by:** an independent test of SQL, by a model.
- **How it showed:** A job ran queries of 2 s back to back under `BEGIN IMMEDIATE`. No sale was saved for up to 21.5 s.
- **Cause:** Past its 5 s it was put out only if a waiter happened to look between two of its requests.
- **Fix:** Its own next request looks too. If others wait only for the gate, it loses just that, and goes on.
- **Test:** `one_whose_time_is_over_loses_what_others_wait_for_though_it_is_never_silent` and `test_requests_gain_a_holder_no_time`.
- **Cost:** None. The same job now stops the shop for 6.6 s, which is its 5 s and one request.
