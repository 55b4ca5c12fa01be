# Saves, starts of feeds and listings stopped all sales

- **Found by:** an independent check of clients' records, by a model.
- **How it showed:** With 14,000 volumes, 1,500 consumers that saved once, or 2,560 workers that started together, stopped sales for good. 800 listings a second did so while they lasted.
- **Cause:** A save of over 64 cursors paged through the whole catalog. Every listing asked each shard for the whole limit, a feed listed all shards whatever its share, and nothing bounded the questions that queued ahead of commits.
- **Fix:** A save asks each shard once for the heads that it needs. A listing asks each shard for about its part, and again only where that may matter. A feed lists only its share. A node has two such questions under way for each shard, keeps their places until they are answered, and refuses the rest after 4 s.
- **Test:** The three tests of `crates/sim/tests/sim/listings.rs`.
- **Cost:** A new question in the peer protocol. A sequencer still looks at each of a shard's names for a listing, about 220 in a chain of 14,000 shops, but copies only those that it returns.
