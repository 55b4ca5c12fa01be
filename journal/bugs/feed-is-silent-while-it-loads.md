# A feed was silent while it waited for pages

**Found by.** The benchmark's audit, run by a model [on 400 nodes](../fleet-of-0.5.md#the-release).

**How it showed.** It replayed 14,000 shops at once, and the feeds of at least 16 fell silent.

**Cause.** Heartbeats come from the engine's feed, which a node does not read while it loads the pages of an upload or of shifted bytes. Such reads queue in a mass replay.
Each may take 8 s, a part may need several, and a client takes 7 s for silence. We found this by reading, and reproduced it on one node. The run on 400 was not repeated.

**Fix.** While a part loads, the node asks for the volume's head every 2 s. An answer gives a heartbeat. Without one in 4 s, the feed ends as `unavailable` and says why.
HTTP, gRPC and frames share that code.

**Tests.** `a_feed_whose_pages_are_queued_sends_heartbeats_until_they_come` and `a_feed_that_gets_neither_its_pages_nor_a_head_ends_with_the_cause`.

**Not changed.** A read that takes over 8 s still ends the feed as `unavailable`. To try it again there would keep the client at a node that has lost the bucket.
`no_feed_of_a_mass_replay_ends_because_its_reads_queue` is expected to fail: over 800 of its 1,500 feeds end so.
A feed can also still be silent for the 8 s in which a live sequencer leaves a question about a new volume unanswered. It then ends with an error.

**Cost.** One question every 2 s for each feed that waits. If all nodes get heads but no pages, a client keeps trying them past its timeout, as it does for a feed of rows.
