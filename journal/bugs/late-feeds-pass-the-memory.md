# Late subscribers that stopped reading took a node past its memory

- **Found by:** an independent test of bounds, by a model.
- **How it showed:** 120 subscribers of ten shops each were behind, and stopped reading. A node of 1 GiB reached 1,944 MiB.
- **Cause:** A feed started eight fetches of up to 2 MiB. Their answers waited for its reader, uncounted. A feed of rows was sure of eight too.
- **Fix:** Answers wait on one shelf for the node, in `engine/src/feeds/prefetch.rs`. Once that is half full, its oldest lots are cut to 16 KiB. If that is not enough, fetches wait, and what has lain there for a second is dropped, to be fetched again. What readers have been handed counts apart, and when that is much, items shrink to 16 KiB. The same load peaks at 191 MiB.
- **Options:** Counting the answers among the buffers of slow clients would close healthy subscribers that catch up together. A budget that takes nothing back would let stalled feeds stop all other late ones.
- **Test:** `late_subscribers_that_stop_reading` in `fencepost`'s `heap` tests.
- **Cost:** On a crowded node, a slow subscriber's commits can be fetched more than once.
- **A regression:** An independent check, by a model, ran 100 late subscribers at 100 kB/s on a node of 1 GiB. A quick one then replayed 340 commits a second, against 9,700 on 0.5. Lots were not cut then, so the shelf turned over once a second, and each fetch waited behind theirs.
- **Its fix:** The cutting, and a feed whose lot was cut fetches less, by `feeds/fetch_size.rs`. On debug builds the quick one went from 41-392 commits a second to 54,000-92,000, as when it is alone. The slowest went from 76 to 98 kB/s, and the peak stayed at 200 MiB.
- **Its tests:** `slow_readers_keep_no_quick_one_waiting`, and `a_slow_reader_has_little_fetched_in_vain_and_gets_all_again_once_it_is_quick`.
- **Its cost:** 30 quick subscribers that catch up together on such a node cut each other's lots. They took 40% more of its CPU, and 6% longer, in four runs of each build.
- **A second regression:** The node then [closed slow subscribers](slow-subscribers-are-closed.md).
