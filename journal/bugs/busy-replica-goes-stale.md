# A replica stopped updating, and said nothing

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** A shop with 300 sales a second got an index that belongs to the nodes. Its replica, 120 ms away, ran on with old prices. It was silent too after an empty file was imported.
- **Cause:** After an unfit state it failed only if the head had not moved, as a later commit might mend it. A busy head always has. A state without pages was passed over on purpose.
- **Fix:** It notes the head once, and fails if the state is still unfit there. It warns of a state without pages.
- **Test:** `test_it_stops_at_a_state_that_stays_unfit_though_the_head_always_moves` and `test_it_warns_when_its_volume_is_emptied`.
- **Cost:** None.
