# A query of the past left out shops that had closed since

**Found by** an independent test, by a model.

**How it showed.** `fencepost sql --prefix P --time T` exited with 0, without the rows of a shop that was open at T and deleted later. So last month's total shrank whenever a shop closed. The manual said so, but the command did not.

**Cause.** It asked the volumes of today's listing.

**Fix.** A feed from now names deleted volumes too, so the command starts one, and adds those that existed at T. That costs one feed's start, and one lookup for each deleted name. It was not timed.
A listing as of a time would need a new request, and would do the same lookups on the node.

**Test.** `test_one_query_goes_to_every_volume_and_those_that_fail_are_named` fails without the fix.
