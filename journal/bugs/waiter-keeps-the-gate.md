# A till that waits for a paused one can stop the whole shop (open)

- **Found by:** an independent test of [the new locks](../exact-locks.md), by a model, before their release.
- **How it showed:** A till paused for 4 s on its order, and a second asked for that order. A sale of another table then took 3.1 s, and 0.03 s without the second till. No answer was wrong.
- **Cause:** [A pause frees the gate](pause-at-the-gate-stops-the-shop.md) only for the silent client. One that waits for its row keeps the gate. If its kind is new, it has the gate alone. Otherwise it shares it, and any new kind that then wants the gate alone queues all later sales behind itself.
- **Why it is open:** No fix has been tried. The likely one frees the gate of whoever waits for a client that has lost its own. Such a waiter goes on among transactions that it may deadlock with, and a deadlock costs a till its rows. So that needs the measurements of fair waiting again, for which there was no time before the release.
- **Also:** A request that needs the whole volume waits for a pause too, and all writers wait behind it. That is by design, as it would otherwise starve. The manual had left it out.
- **Test:** `test_a_till_that_waits_for_a_paused_one_stops_no_sale_of_another_table`, which is expected to fail.
