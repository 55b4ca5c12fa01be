# Busy volumes keep their places in a very large feed

**Found by** reading the code of 0.7, and shown by an independent test of known issues, by a model.

**How it showed.** A feed by prefix had more busy shops than places among its awake volumes, and its reader could not keep up. 100 of 124 shops got nothing in 75 s.

**Cause.** A volume gave up its place only when it was level, which a busy one never was.

**Fix.** While others wait, a volume gives up its place after each item. If it is not level, it queues again behind them, at its cursor.

**Test.** `busy_volumes_that_a_slow_reader_never_gets_level_give_way_to_others` in `crates/sim/tests/sim/quiet.rs`.

**Cost.** In such a feed a volume is woken again for each 512 KiB of its commits. That was not measured.
