# `fencepost sql` never passed a node that was off, and waited out no refusal

**Found by** a trial by the manual, by a model.

**How it showed.** With the first node's machine off, every run took 20 s and exited with 3, "may or may not be saved", even for a `SELECT`. In a short outage of the bucket it failed at once, whatever `--timeout` said.

**Cause.** Connecting had no time limit of its own, so a request that never left looked like one whose answer was lost. Nothing was ever sent twice.

**Fix.** Connecting has 3 s. With several nodes, one must first answer a `GET`, so no SQL goes to a node that is frozen already. A request that starts outside a transaction is sent again after `unavailable` or `overloaded`, and queries after a lost answer too. `migrate` and `--prefix` share the first two.

**Cost.** One more round trip, if there are several nodes. With no node up, the command fails only after `--timeout`.

**Tests.** `test_sql_passes_a_node_that_is_silent` and `test_sql_is_sent_again_only_if_it_cannot_be_saved` in `tests/commands/test_sql_scripts.py`.
