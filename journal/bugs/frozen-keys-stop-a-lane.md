# Eight frozen slots, or a frozen manifest, stop a lane (open)

- **Found by:** [reading](../frozen-store.md#what-is-left), by a model. It had no test.
- **How it shows:** In the simulator, keys are frozen for 20 s. Behind eight slots in a row, sales stop for 20.5 s. If the sequencer dies while its manifest is frozen, they stop for 21.5 s.
  So on eight seeds each, the stall ends within 1.5 s of the thaw, and no answer is wrong.
- **Cause:** Only eight slots can hold a batch. A successor cannot go round them, since any may hold a batch that was acknowledged. Only the manifest says where the log begins,
  and only its replacement takes the old sequencer's right to delete slots. So in this format, no takeover is safe without those keys.
- **Tests:** `a_lane_sells_past_eight_frozen_slots_in_a_row` and `a_lane_is_taken_while_its_manifest_is_frozen` are expected to fail. They fail outright if the stall outlasts the freeze by 3 s.
- **By chance:** The simulator's `frozen-store --warmup 9` freezes a quarter of the keys for 10 s. It stalled its lane until the thaw on 3 of 400 seeds of 009230e7: 128, 253 and 305, for 2 to 5 s.
  In each, the epoch's keys had a run of eight or nine on the frozen machine. No sale failed. Any change that draws other random numbers so has about one chance in a hundred of failing the test `frozen_store`.
- **Attempt:** Sixteen slots may hold a batch. The first stall then took under 1 s on seven seeds, and still 20.5 s on one, which was not traced. The second did not change. It was not kept, as it changes the stored format and only moves the limit.
- **Not built:** A live sequencer could write the stuck batches into segments, and raise the floor past their slots. A commit would then become durable by the manifest, which neither the model nor a successor's checks allow for.
  If it died before that write, the next audit, 0.5's too, would find a segment that is ahead of the log, and take that for damage. It could instead drop the stuck batches by raising the floor, and store them again.
  But a backup may have read their slots by then. Either way the manifest is frozen one time in four, and a flush on such a store takes longer than the test's 0.5 s.
- **Three keys can be enough.** Five slots may pass a heavy batch by, until the sequencer has seen a put hang. So at the start of a freeze only its own slot and the last two in reach hold it. A model met this when an unrelated task changed the simulator's schedule: `frozen_store` then sold nothing for 10 s, and 25 other runs passed. `a_heavy_batch_gets_past_three_frozen_slots` is expected to fail.
- **An attempt at that:** Only three slots pass a batch for its size. That run then passed. But the log took 16% more bytes, and `rush_on_thin_hubs` missed its target on one seed, so it was not kept.
