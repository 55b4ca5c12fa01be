# On Python 3.10 a volume's trouble raised `AttributeError`

**Found by** an independent test of the clients, by a model.

**How it showed.** `on_trouble` was never called, and the consumer crashed at each start.

**Cause.** `add_note` came in Python 3.11.

**Fix.** The feed sets `__notes__` itself.

**Test.** `test_a_trouble_is_raised_where_errors_have_no_add_note` in `python/tests/test_feed_resumption.py`.

**Cost.** None.
