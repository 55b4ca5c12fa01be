# One damaged shard failed every listing (partly open)

- **Found by:** a reading of the code, by a model.
- **How it showed:** `migrate --prefix` migrated no shop, and no feed by prefix started.
- **Cause:** A listing asks every shard, and a damaged one cannot say which volumes it has.
- **Fix:** A listing over gRPC can ask to be `partial`, and then gets the other shards with the damage. `migrate` does, migrates those shops, and fails with `damaged`. Every other listing still fails, as its caller would take it for whole.
- **Test:** `a_damaged_shard_keeps_no_other_shop_from_its_migration`. Expected to fail: `a_damaged_shard_keeps_no_other_shop_from_a_feed_by_prefix`.
- **Open:** A feed by prefix still ends with `damaged`, and loses nothing. No fix was written. A trouble needs a volume's name, and the heartbeat of a feed that is behind is the same on the wire as that of a current one. So a feed that went on would pass for whole with every released client. A cure needs a new event, in each client. Feeds of named volumes, and of shares without that shard, go on.
- **Cost:** Two fields in the gRPC contract.
