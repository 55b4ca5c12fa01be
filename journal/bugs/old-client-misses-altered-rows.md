# Row consumers of 0.2 missed altered rows on newer nodes

**Found by** an independent test of the connectors, by a model.

**How it showed.** A sink of 0.2 wrote nothing for a renamed table or a new column, and its totals were wrong for good.

**Cause.** Since 0.3 such a change comes as steps, in fields that a client of 0.2 drops.

**Fix.** A gRPC request with none of the newer options is refused, with the advice to upgrade. The Rust and Python clients always set one. Over HTTP the two cannot be told apart, so that answer stays.
Release 0.4 sent such a request the rows of 0.2, which took a third way to report an altered table.

**Test.** `test_a_client_that_knows_no_steps_…` in `python/tests/test_feed_edges.py`.

**Cost.** A hand-written gRPC client that sets no option must now set one.
