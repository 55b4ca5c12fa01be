# Small reads of feeds queued behind large ones

- **Found by:** [an independent check of cursors and feeds](../check-of-cursors-and-feeds.md), by a model.
- **How it showed:** Beside 20 replays on a late node, a feed of 2,000 volumes with one commit each got 161 in 40 s. A current feed of quiet volumes fell behind by a second each second.
- **Cause:** [The pace](../late-feeds-pace.md) gave turns in order of arrival. A feed has 8 reads under way, and each waited for a whole round of others' turns of up to 2,048 commits. A quiet volume that had just woken needed a turn too.
- **Fix:** Turns go by their finish times, as in fair queueing, so a small one passes large ones. A volume that lacks at most four commits is read without a turn.
- **Test:** `small_turns_and_large_ones_share_the_rate_of_a_late_node`. The reads without a turn were tried with the second script below.

These are the check's scripts on development builds, on a crowded machine.

| | before | after |
|---|---|---|
| `wide_starves.py 20` | 153 commits in 40 s | All 2,000 in 1.1 and 1.3 s |
| `OTHERS=20 many_sell.py 30000 500 16384`: the longest lag | 38 s, in the check's run | 0.4 s, in one run |
