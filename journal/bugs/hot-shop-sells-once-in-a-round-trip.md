# A hot shop whose tills wait for saved commits sells once in a round trip (open)

- **Found by:** the benchmark of drivers.
- **How it shows:** Plain drivers, and interactive transactions over HTTP, make 15 to 18 sales a second on one shop, with a bucket that answers in 20-80 ms. The brief needs 300.
- **Cause:** Each sale reads what the one before it wrote. A till that has not [opted in](../unsaved-commits.md) is shown that only once it is in the bucket, and only then sends its own commit.
- **Why it stays:** Such a till's program may act on a row as soon as it has it. To show the row sooner would show what a node's failure can still lose.
- **Test:** `test_a_hot_shop_makes_more_than_one_sale_in_a_round_trip[False]`, which is expected to fail. It looks at the commits' own dates, so a slow machine cannot make it pass. With tills that opt in, it passes.
- **Cost:** None, as nothing was changed.
