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

Two limits in `full_links.rs` had been loosened:

- `half_the_bytes_by_loss` asks for 0.8 again, in place of 0.65. Four seeds gave 1.22 to 1.33.
- `three_times_what_the_link_carries_with_relays` keeps its 60% of ordinary sales. Those are 540 a second of 3,000 bytes, each sent to two nodes and the bucket: 4.9 of the link's 5.6 MB/s.
  A lane keeps half of its link for light volumes, which is 57% of them. To save 99% it would have to refuse nearly all sales of the hot ones. Four seeds saved 74-82%.
