# A lone node saved only 36 cursors a second in a shard

- **Found by:** a rerun of an independent trial's script, by a model. It is a regression of [the second clock](../second-clock.md), and was never released.
- **How it showed:** With 48 consumers of one shop saving at once, each save took 1.35 s, against 0.18 s on 0.5. On a slower bucket some got `overloaded`.
- **Cause:** A save asks for heads, and a node had only two such questions under way for a shard, however small. On a lone node each now waits for the bucket.
- **Wrong guesses:** The script's first timeout was put down to a busy machine, and not looked into. The next suspect was [the extra check of a save](refused-save-moves-cursors.md).
- **Fix:** A question counts by its volumes. Two large ones fit as before, or 64 small ones.
- **Test:** `test_the_consumers_of_one_shop_save_side_by_side`.
- **Cost:** None. Listings by prefix still go two at a time.
