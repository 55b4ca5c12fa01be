# A large node refused feeds for which it had memory

- **Found by:** an independent test of upgrades, by a model.
- **How it showed:** A node of 16 GiB refused 219 of 600 feeds of 14,000 volumes, while it used 1.4 GiB. Release 0.4 served them all.
- **Cause:** A volume had come to count as 400 bytes and not 230, and the budget still stopped at 2 GiB.
- **Fix:** Feeds get three eighths of the memory that is left once all budgets have their full size. All 600 start, in 2,127 MiB.
- **Test:** `a_large_node_has_room_for_600_feeds_of_14000_volumes` in `node`.
- **Cost:** None.
