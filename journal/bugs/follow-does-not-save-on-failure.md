# `follow --consumer` did not save when its feed failed

**Found by** an independent test of the connectors, by a model.

**How it showed.** Each restart printed the same commits again, and `skip` at the bad commit was refused.

**Cause.** The error returned before the last save.

**Fix.** It saves then too, unless the output is what failed.

**Test.** `test_follow_saves_what_it_has_printed_when_its_feed_fails` in `python/tests/test_feed_edges.py`.

**Cost.** None.
