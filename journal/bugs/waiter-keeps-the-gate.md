# A till that waited for a paused one could stop the whole shop

- **Found by:** an independent test of [the new locks](../exact-locks.md), by a model, before their release.
- **How it showed:** A till paused for 4 s on its order, and a second asked for that order. A sale of another table then took 3.1 s, and 0.03 s without the second till. No answer was wrong.
- **Cause:** [A pause freed the gate](pause-at-the-gate-stops-the-shop.md) only for the silent client. One that waited for its row kept it. If its kind was new, it had the gate alone. Otherwise it shared it, and any new kind that then wanted the gate alone queued all later sales behind itself.
- **Fix:** At [the new gate](../gate-by-risk.md), whoever has had no answer for 0.5 s keeps out only the kinds with which it is known to deadlock. Later kinds may pass one that waits in the line.
- **Test:** `test_a_till_that_waits_for_a_paused_one_stops_no_sale_of_another_table`, and `one_that_has_stalled_keeps_out_only_those_with_whom_it_is_known_to_deadlock`.
- **Cost:** Two new kinds can deadlock if one of them has stalled.
- **What stays:** A request that needs the whole volume waits for a pause, and all writers wait behind it. It would otherwise starve.
