# The command could not remove a damaged consumer

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** `fencepost consumers NAME --remove` failed with `damaged`, though a damaged consumer stops all retention and its removal is the cure. `DELETE` over HTTP worked.

**Cause.** The command first read the consumer, to refuse a mistyped name.

**Fix.** Damage in that read counts as a sign that the consumer exists.

**Test.** `a_damaged_consumer_can_be_removed`.

**Cost.** None.
