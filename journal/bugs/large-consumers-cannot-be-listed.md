# `fencepost consumers` could not show a consumer of a million volumes

- **Found by:** [an independent check of cursors and feeds](../check-of-cursors-and-feeds.md), by a model.
- **How it showed:** Four consumers of 108,000 volumes gave `too_large` on nodes of 4 GiB. That list is how an operator finds who holds retention back. `--remove` asks the same question first.
- **Cause:** The answer was one message, and the node counts 400 bytes for each position in it. It also had to keep all consumers in memory at once.
- **Fix:** The question takes `after` and `limit`, over gRPC and HTTP. The command and both clients ask for 20,000 positions at a time. A node of 0.6 ignores those, and answers as before.
- **Tests:** `test_more_cursors_than_one_answer_has_room_for_are_listed`, `test_the_pages_of_consumers_add_up_to_the_whole`.
- **Cost:** A long list is not of one moment. Consumers that do not fit in the node's memory are read again for each page.

A node of 2 GiB listed two consumers of a million cursors in 44 s, and one by name in 21 s, within 265 MiB. That was one run of a development build on a crowded machine, with a bucket of 20 to 80 ms. The volumes had no commits.

A page is a range of names. A page for each shard would match the spills, but volumes that have no cursor yet come from a listing, and that goes by name.
