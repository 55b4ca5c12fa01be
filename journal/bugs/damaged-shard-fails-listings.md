# One damaged shard failed every listing, and every feed by prefix

- **Found by:** a reading of the code, by a model.
- **How it showed:** `migrate --prefix` migrated no shop, and no feed by prefix started.
- **Cause:** A listing asks every shard, and a damaged one cannot say which volumes it has.
- **Fix for listings:** One can ask to be `partial`, and then gets the other shards with the damage. `migrate` and `volumes` do, and fail with `damaged` after their work.
- **Fix for feeds:** One that asks to be `partial` becomes the feed of a share without the damaged shards. It keeps their cursors, and reports the damage as a trouble without a volume. When a shard is damaged or mended it ends as `unavailable`, and its client follows on as usual. The Rust and Python clients always ask, and give the damage as an error after which the feed can be read on. So a program that stops at errors stops as before.
- **Saves:** One failed for a single cursor in a damaged shard. Such a cursor is now stored unchecked if it has a checksum, which the next feed checks.
- **Still refused:** Requests that do not ask, as released clients would take the answer for whole. A start from the heads, which the shard cannot give: that includes a snapshot, and `sink --once`.
- **Test:** `tests/test_damaged_shards.py`, `a_damaged_shard_keeps_no_other_shop_from_a_feed_by_prefix` and `a_damaged_shard_keeps_no_other_shop_from_its_migration`.
- **Cost:** Three fields in the gRPC contract, and a parameter over HTTP. Each such feed asks each damaged shard one question every 2 s.
