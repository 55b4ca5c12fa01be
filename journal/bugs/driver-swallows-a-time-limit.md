# A time limit's `TimeoutError` was taken for a broken connection

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** An alarm's handler raised `TimeoutError` during a request. The driver sent the statement again and committed the block, and the program never heard.
- **Cause:** That is an `OSError`. A handler's `ValueError` during the parsing of an answer was swallowed in the same way.
- **Fix:** An error counts as the network's only if a socket could have raised it, and if no frame of its traceback was called with the frame before it, as Python calls a handler.
- **Rejected:** Going by `errno` alone. A socket's timeout has none, and a common recipe for time limits gives `ETIME`.
- **Test:** `test_a_time_limit_is_not_taken_for_a_broken_connection`, `test_an_exception_at_any_step_is_heard_and_loses_no_sale`.
- **Cost:** None.
