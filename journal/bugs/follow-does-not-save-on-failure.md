# `follow --consumer` did not save when its feed failed

**Found by** an independent test of the connectors, by a model.

**How it showed.** Each restart printed the same commits again, and `skip` at the bad commit was refused.

**Cause.** The error returned before the last save.

**Fix.** It saves then too, unless the output is what failed.

**Test.** `test_what_was_handled_is_saved_when_the_feed_fails` in `tests/commands/test_follow_handlers.py`.

**Cost.** None.
