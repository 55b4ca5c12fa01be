# A burst of cold reads took a node past its memory

- **Found by:** an independent test of bounds, by a model.
- **How it showed:** A cold node of 1 GiB got 1,000 reads of 14 scattered pages of imported shops, and reached 1,376 MiB.
- **Cause:** A read counted as 4 KiB a page. It held a decoded block of 128 KiB for each, until the last had come. So did its reading ahead.
- **Fix:** A live read of several blocks first waits for room for all of them, 8 to 128 MiB for the node. Reading ahead is left out if there is none. A read of one block, or of cached ones, never waits. The same load peaks at 220 MiB.
- **Options:** Counting every read as 128 KiB a page would refuse warm reads too. A queue around the whole read would be held up by a lane that is down, and could deadlock in a fork, which reads its parent.
- **Test:** `cold_reads_of_an_import` in `fencepost`'s `heap` tests.
- **Cost:** In such a burst, reads wait here and not in the queue for the bucket.
- **A regression,** found by a model's reading: large reads of one object that hung took all the room, and other shops' cold reads waited behind them. Reads that wait for one object now have half of it at most, and others pass them, in `history/src/fetch/room.rs`. The test is `large_reads_of_an_object_that_hangs_hold_up_no_other_shop`. Two such objects can still fill it.
