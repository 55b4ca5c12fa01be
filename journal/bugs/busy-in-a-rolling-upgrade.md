# An open transaction got `SQLITE_BUSY` in a rolling upgrade

- **Found by:** runs of CI, and then an independent test of the operator's tools, by a model.
- **How it showed:** `test_no_sale_fails_in_an_upgrade_or_on_its_way_back` failed 4 of 48 runs on a busy machine. With 48 shops and tills that pause for up to 0.3 s, each restart failed about three sales, and so did adding a lane. A second till could also get inside `BEGIN IMMEDIATE` while the first was still being answered.
- **Cause:** There were four.
  1. A sequencer that gave up shards waited for turns on whole volumes, but not for reservations. It dropped those, and at the next sequencer another node gave out the row id that an open sale had been told.
  2. It waited for only 750 ms, while a transaction has 5 s.
  3. A node that stopped waited only 2 s for its own transactions.
  4. A `COMMIT` that took 0.5 s to pass through another node made its till look silent.
- **Fix:** A closing shard counts reservations, tells their nodes that they are wanted, and still grants the turns inside them. It [waits for 5 s, in two tries](../locks-across-failover.md). A stopping node waits for 5.5 s. The last cause went when a holder's time became a fixed 5 s.
- **Test:** `a_clean_stop_waits_for_a_holder_while_other_volumes_go_on` and `shards_that_move_take_no_reservation_away` in the simulator, and `test_a_clean_stop_lets_no_rival_past_an_open_sale`. The upgrade's test is unchanged, and then passed 100 runs of 100, with three or four copies on five busy cores.
- **Cost:** A stop or a move takes up to 11 s longer if transactions stay open. The lane's other SQL writers wait for 0.75 s of that, and for up to 5.5 s more if new slow transactions have begun meanwhile.

A later build, with the mends of leases, ran that test in six copies on 12 cores that other tests were using too. No sale got `SQLITE_BUSY` in 57 runs. Three runs failed in one and the same second, just as those other tests started, and sales of pages took 2.3 s. Their tills sent a `BEGIN` to a node that had stopped. By reading, their probes were later than the test's notice of 1 s. That was not traced.
