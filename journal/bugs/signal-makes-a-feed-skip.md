# After a signal, a Python feed skipped commits

- **Found by:** An independent test of the clients, by a model.
- **How it showed:** A timer's handler raised inside `next(feed)`, and the consumer read on. 15 of 3,000 commits were left out, and the saved cursor passed them.
- **Cause:** The cursor moved several calls before the event reached the consumer, and so did the count of a large commit's rows. By reading, an exception could also leave a lock of gRPC's or of the saver's locked, as both are taken in Python code.
- **Fix:** The feed keeps an item until `__next__` returns it, and moves the cursor with no call in between. Streams run in threads of their own, which get no signals. An exception during a wait now spares the stream, so a timer no longer makes a large commit start again.
- **Test:** `python/tests/test_signals.py` raises at each step in turn, in a consumer, a worker, their savers and `transact`. All but the test of `transact` failed without the fix.
- **Attempts and wrong guesses:** The first fix spared no stream that was still starting, so under a timer of 1 ms a feed gave only 539 commits in 90 s. It now gives all 3,000. And 2,500 signals in `transact` left 400 threads waiting for sessions that were never closed; a session now ends when it is dropped.
  A handler can still run in the consumer's own frame, just after `next(feed)` has returned. That event counts as delivered, like one whose handling is cut short. `for event in feed` has no such step before its body.
- **Cost:** Three more threads start for each stream, and so for each `transact`. That took 6.4-6.6 ms of CPU for 3.7, in two runs on a busy machine.
