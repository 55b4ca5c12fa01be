# The test of upgrades failed when its own tills stood still

**Found by** CI, once, which refused a whole hand-in for it.

**How it showed.** In `test_no_sale_fails_in_an_upgrade_or_on_its_way_back`, one sale over HTTP got `SQLITE_BUSY` just after `upgrade --finish`. No node was restarting then.

**Cause, as far as it is known.** The tills are threads of the test's process. If that stands still for 0.5 s, an open transaction gives way, as the manual says of silent clients.
The shop's other till then takes its row id, and its replay fails. Holding Python's lock for 0.6 to 0.9 s gave that very error, in one shop, in 4 runs of 4.
That such a pause happened in CI is an inference. In one run of the whole suite, collections of garbage took up to 0.71 s in the outside check and up to 0.37 s elsewhere, and the host withheld a quarter of the CPU at times.

**Wrong guesses.** A move of shards that ends a turn: 84 restarts with eight shops failed no sale. Something that `--finish` does: nor did 48 runs of that step.

**Fix.** The test was wrong, and not the system. A thread now watches for pauses of the tills' own process. A till runs a sale again only if its `COMMIT` got `SQLITE_BUSY` and the process stood still inside that sale.
A stall of a node, and any other error, fails the test as before. With twelve pauses of 0.6 to 2.8 s, 4 runs of 4 pass.

**Test.** The same one, `test_no_sale_fails_in_an_upgrade_or_on_its_way_back`. The pauses were only a trial.

**Cost.** None.

A second reader, a model, [closed two gaps](../loosened-tests.md#tills-that-sell-again) in that watch.
