# Load tests that were ignored or loosened (partly open)

- **Found by:** a reading of the project's record, by a model.

Four of the simulator's tests were ignored because they miss on some seeds. They are now expected to fail. Each starts at a seed that shows its miss, and goes on through
23 more in case the schedule has changed. Any other miss fails the test. No sale failed on any of these seeds.

| test | seeds of 10 that miss | how, and why |
|---|---|---|
| `steady_on_thin_hubs` | 3 | A p99 of 165-1,017 ms against 150. The planner leaves one lane on a link that is four fifths full, until a queue stands in it. |
| `rush_on_thin_hubs` | 1 | One second's p99 is 1,091 ms against 1,000. |
| `cut_off`, `power_loss` | 3 each | 56-100 reads a second against 50-55. One takeover reads about 440 objects, and the limit allows 600 in all. In the worst run the new planner also adds lanes. |

No fix was tried, as these are misses of speed and cost.

Two limits in `full_links.rs` had been loosened:

- `half_the_bytes_by_loss` asks for 0.8 again, in place of 0.65. Four seeds gave 1.22 to 1.33.
- `three_times_what_the_link_carries_with_relays` keeps its 60% of ordinary sales. Those are 540 a second of 3,000 bytes, each sent to two nodes and the bucket: 4.9 of the link's 5.6 MB/s.
  A lane keeps half of its link for light volumes, which is 57% of them. To save 99% it would have to refuse nearly all sales of the hot ones. Four seeds saved 74-82%.
