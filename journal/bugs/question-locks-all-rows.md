# Tills that paused on their own rows stalled tills on other rows

- **Found by:** an independent test of the new locks, by a model, before their release.
- **How it showed:** Two kinds of sale under `BEGIN IMMEDIATE` both changed a card and an item. One first read the card, and the other the item. Four tills paused for 2.5-4 s on rows of their own. Four prompt tills then had a median of 7-9 s, and a third of their sales got `UNAVAILABLE`.
- **Cause:** Two programs exclude each other if each writes what the other asks, so that "is it marked as paid?" and "has it a payment?" are [one lock](../locks-and-ids.md#what-a-statement-tells). That lock went by columns alone, so it covered all rows of the shop.
- **Fix:** It now goes by the ids and keys that the query came to, in whichever table. A lone integer is its own hash for that, so a payment's `order_id` meets the order's id. A scan, or a query of over 64 keys, still asks about all rows.
- **Test:** `two_ways_to_ask_exclude_each_other_only_about_one_key_or_after_a_scan`. `test_of_two_tills_that_ask_whether_to_go_ahead_only_one_is_told_so` still passes unchanged.
- **Cost:** Two such programs no longer exclude each other if their queries share no id or key, as when one searches an index by two columns. The manual never promised that: each still holds the rows that it has read, and only one commits. Card 7 and item 7 still wait for each other.
