# Load tests that were ignored or loosened (partly open)

- **Found by:** a reading of the project's record, by a model.

Four of the simulator's tests were ignored because they miss on one to three seeds of ten. They are now expected to fail, with the same targets.
Naming a seed did not work: other changes to the engine moved the miss within minutes, and a search for it took many more. So each has a shorter workload that brings its miss out, and
goes through seeds until one shows it. Any other miss fails the test. No sale failed in any of these runs.

| test | the workload now | seeds that miss | how, and why |
|---|---|---|---|
| `steady_on_thin_hubs` | It measures from 6 s on, in place of 30. | 14 of 14 | The p99 of hot volumes is 0.5-1.1 s, against 150 ms. The planner leaves one lane on a link that is four fifths full, until a queue stands in it. |
| `rush_on_thin_hubs` | 17 MB/s in place of 20, after 10 idle seconds. | 6 of 15 | One second's p99 is up to 1.3 s, against 1 s. |
| `cut_off`, `power_loss` | A quarter of the trade, and 9 usual seconds in place of 5. | 14 of 14 each | 54-93 reads a second, against 45-55. A takeover alone reads about 400 objects, and the limit allows 600 in all. |

A miss fails its test outright past a ceiling: a p99 of 1.6 s, a worst second of 1.8 s, or 120 reads a second.
The first workloads stand beside them as `NAME_in_full`. They are ignored, as each takes about a minute. All four met their targets on seed 0.

## Attempts

None was kept.

| attempt | result |
|---|---|
| Spread a flush over 6 s in place of 1. The slow seconds on thin hubs are those of the flushes. | `steady_on_thin_hubs`, seed 1: a p99 of 224 ms on hot volumes, which still misses. The rush's worst second fell from 724 and 796 ms to 580 and 627. It would leave a successor a longer log. |
| Have the planner count late round trips as a queue, and queues three times over | The same seed: 1,658 ms. The rush did not change. |
| Compact after 300 or 450 slots in place of 600 | `cut_off`, seed 0: 55 and 140 reads a second, where it had 59 and may have 50-55. It makes more writes for good. |
| Read 32 slots ahead in place of 104, and 24 in place of 48 | 55 reads a second, and the longest sale took 0.2 s more. |

Of one takeover's reads, 430 were of slots and 121 of segments. A successor must read the log that no segment has yet. The limit is five times a quiet lane's ten reads a second.
The reads come once: on seed 1, one second had 580-590, and the others 9-35. Nodes that [reach only the bucket](crowd-waits-at-the-inbox.md) miss that limit for another reason.

Two later changes were kept, and shrank these misses without ending them:

- For each batch that its skim lacked, a successor read all eight slots that could hold it. It now reads that batch's own first. On three seeds of `cut_off`, 70-73 reads a second became 55-56, against limits of 55-60.
  The test is `a_batch_that_a_skim_lacks_costs_one_more_read`.
- [A lone lane that rations is split](hand-over-keeps-failing.md), which helps on hubs of 8 MB/s. It changed nothing on four seeds of `steady_on_thin_hubs`, whose p99 of hot volumes had been 175-595 ms.

Two limits in `full_links.rs` had been loosened:

- `half_the_bytes_by_loss` asks for 0.8 again, in place of 0.65. Four seeds gave 1.22 to 1.33.
- `three_times_what_the_link_carries_with_relays` keeps its 60% of ordinary sales. Those are 540 a second of 3,000 bytes, each sent to two nodes and the bucket: 4.9 of the link's 5.6 MB/s.
  A lane keeps half of its link for light volumes, which is 57% of them. To save 99% it would have to refuse nearly all sales of the hot ones. Four seeds saved 74-82%.

## `steady_on_100_nodes`

Its one miss is the p99 of hot volumes, against 150 ms. Nothing multiplies or piles up. In the last 45 s, the rate saved is the rate offered, reads stay near 147 a second, and no lane or shard moves.
The slow seconds are mostly those in which a hub sends most. Each row is one run of seed 0, and all but the first start on 16 lanes. The last four have a shorter warm-up.

| machines | p99 of hot volumes, ms |
|---|---|
| As in the test: hubs of 20 MB/s | 207 |
| Hubs of 90 MB/s | 158 |
| The same, on quiet hosts | 172 |
| A bucket with 16 times the cores | 182 |
| That, and hubs of 90 MB/s | 155 |
| Hubs of 90 MB/s, and seven or eight times the cores in every node | 146 |

So the thin links cost 30-50 ms, and the rest is about the target on any machine. By reading, that is a sale which loses a conflict, and waits twice for a bucket of 20-80 ms. That is a matter of speed, so no change was tried.
In the warm-up, hot sales took up to 10.5 s and one failed, until the one lane had become ten. That is the miss of `steady_on_thin_hubs`.

## Expected failures that hid other failures

A panic in a story skips the audit, and is reported together with every other violation. So a test that expected it passed whatever else was wrong. Each now judges its miss after the audit, and after a ceiling.

| test | now | ceiling |
|---|---|---|
| `a_tenth_is_cut_off_from_its_peers` | 32-34 times the usual reads, on three seeds | 42 |
| `half_the_bytes_by_loss_on_400_nodes` | 84-89% of ordinary sales saved, on five | 80% |
| `half_the_packets_by_delay_on_400_nodes` | 0.62-0.85 of the link kept, and 96-100% of ordinary sales, on six. Seed 1 meets both targets. | 0.55 and 93% |
| `steady_on_100_nodes` | 207 ms | 250 ms, and no other miss |
| `partition_with_nearly_full_hubs` | Up to a tenth of the sales fail, on twelve | 15%, and the limit on reads |
| `a_deposed_sequencer_whose_clock_stood_still_gives_no_old_head` | An old head | A fresh one after 400 ms |
| `removed_slots_are_noticed_although_no_node_outlives_them` | The removed commit is lost | The one before is not |

`half_the_packets_by_delay_on_400_nodes` had come to miss its other target, so it failed outright on e3a11ba. Either is now its known miss.

**Since 36699c58,** `cut_off` and `power_loss` meet their limits on all 24 seeds, with 50-59 reads a second, so they are no longer expected to fail. We did not trace which change did that, and one seed has no room at all: 55 against 55.

**In 0.7** unrelated changes shifted the schedules, and seed 3 of both came to miss, with 60 and 62 reads against 55. The limits and seeds stayed, and we traced that seed's reads.
Of about 660 in the eleven seconds, 318 were slots at the takeover, 134 were segments' heads, and 92 looked like merges that had fallen due just then.

| change | `power_loss`, seed 3 | `cut_off`, seed 3 | over 24 seeds |
|---|---|---|---|
| None | 60 | 62 | |
| A merge reads a small segment whole with its index, as other reads already did. It used to make two requests for each. | 52 | 53 | `cut_off` still missed on seed 7, with 56 |
| That, and a skim's later rounds are half as wide. Most of their reads lay past the end of the log. | | | Both pass |

At first the takeover's read of heads used those copies too. It then overlooked a segment that was gone, which `a_feed_from_a_copy_that_outlived_its_shard_ends_with_the_damage` caught.

**We had the cause wrong.** With spare cores taken out, seed 3 of `cut_off` missed again, with 58, and its trace had the same pairs of reads. They were no merges. A sweep checks each of the dead sequencer's unlisted segments, and read its header and then its leaf.
So the first row's gain came mostly from another schedule, which other changes had brought meanwhile. A sweep now reads 4 KiB at once, which holds most leaves. What the change to merges gains by itself is not known.

The second change costs a takeover one more round trip for each 416 slots past the first 624.
Another design sent eight scouts ahead of each round, to bound the next. It gave 44-51 reads on all 48 runs without the first change, but has more rules: [the patch](../patches/skim-with-scouts.patch) applies to 212a87a9.

`a_lane_that_loses_all_five_heirs_is_soon_taken` stopped showing its known miss on its one seed, whose longest wait fell to 2.9 s. The bug is still there: 3 of 24 cases on four seeds take 3.5 to 4.1 s. It now runs those four, with the same limit.
