# A small node closed half of its slow, late subscribers

- **Found by:** a review of [another fix](late-feeds-pass-the-memory.md), by a model.
- **How it showed:** 300 late subscribers read a few kB a second from a node of 1 GiB. It closed 162 to 200 of them within 18 s. Before that fix it closed none.
- **Cause:** A feed was served until its connection took no more, which left about 240 KiB unsent. So about 138 filled the budget for buffers. Only the waits that the other fix removed had hidden that. A feed of pages also loaded 16 parts ahead, and closed slow clients to make room for those.
- **Fix:** Once a quarter of that budget is taken, clients are served a little at a time:
  - An HTTP or gRPC answer gives no further frame until its last has been written (`bounds/outgoing.rs`).
  - A feed's batch, and what a framed connection of feeds leaves unsent, shrink to 8 KiB.
  - A feed loads ahead only an eighth of what it has lately delivered (`api/delivery/look_ahead.rs`).
- **Result:** On debug builds, none of the 300 is closed. The node peaked at 370 to 541 MiB in four runs, against 395 to 504 in three before. In three pairs of runs, a quick subscriber beside them replayed 60,000 commits in 2.3 to 3.0 s, against 3.0 to 3.2. With commits whose pages must be loaded, the first two changes took the closed from 236 to 91, and the third to none.
- **Options:** The old wait would starve quick subscribers again. A larger budget would only move the limit.
- **Tests:** the three in `fencepost`'s `heap/slow.rs`.
- **Cost:** While the buffers are crowded, each connection makes a write for every 8 KiB, and a quick feed of pages takes some round trips to reach its speed. In a review by a model, such a feed of cold pages was 1.7 to 2.4 times slower beside 100 stalled subscribers. Idle connections that once sent large bodies can keep them crowded. An answer's frames are now counted every 8 KiB, and not every 16.
- **The limit that stays:** A slow subscriber still holds about 20 KiB, or one whole part of a large commit. Of 1,500 on such a node, 224 were closed, against 1,355 before this fix and 271 before the other.
