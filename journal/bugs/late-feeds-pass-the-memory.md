# Late subscribers that stopped reading took a node past its memory

- **Found by:** an independent test of bounds, by a model.
- **How it showed:** 120 subscribers of ten shops each were behind, and stopped reading. A node of 1 GiB reached 1,944 MiB.
- **Cause:** A feed started eight fetches of up to 2 MiB. Their answers waited for its reader, uncounted. A feed of rows was sure of eight too.
- **Fix:** Answers wait on one shelf for the node, in `engine/src/feeds/shelf.rs`. Once that is half full, fetches wait, and what has lain there for a second is dropped, to be fetched again. What readers have been handed counts apart, and when that is much, items shrink to 16 KiB. The same load peaks at 191 MiB.
- **Options:** Counting the answers among the buffers of slow clients would close healthy subscribers that catch up together. A budget that takes nothing back would let stalled feeds stop all other late ones.
- **Test:** `late_subscribers_that_stop_reading` in `fencepost`'s `heap` tests.
- **Cost:** On a crowded node, a slow subscriber's commits can be fetched more than once.
- **A regression, still open:** An independent check, by a model, ran 100 late subscribers at 100 kB/s on a node of 1 GiB. A quick one then replayed 340 commits a second, against 9,700 on 0.5. Each of its fetches waits behind theirs, which lie on the shelf for a second. No fix was tried yet: a feed whose commits were dropped should fetch less, and wait behind the others. The shelf stays, as the old bug was a crash. `slow_readers_keep_no_quick_one_waiting` is expected to fail.
