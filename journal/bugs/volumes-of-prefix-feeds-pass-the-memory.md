# Feeds by prefix were counted too late, or never

- **Found by:** an independent test of bounds, by a model.
- **How it showed:** 14,000 shops were made under 600 open feeds, and a node of 1 GiB reached 1,550 to 3,669 MiB. It reached 1,132 while it refused most of 100 feeds of those shops.
- **Cause:** A feed's volumes were charged once, after it had started. A start also built a future of over 1 KiB for every volume beforehand.
- **Fix:** A feed asks its `Allowance` whenever it is about to take on volumes, and ends with `overloaded` if that refuses. The futures are made as they are needed, and are small while they wait. The two loads peak at 197 and 148 MiB.
- **Tests:** `shops_that_are_made_under_open_feeds` in `fencepost`'s `heap` tests. `feeds_of_many_shops_that_start_together` passed before too, as starts hardly overlap on its one thread. In `feeds_of_many_shops_that_wait_to_start` they do: the heap grows by 21 MiB, and by 135 with the old futures.
- **Cost:** A feed that has started can now end with `overloaded`.
