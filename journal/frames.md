# Plain frames, and one cursor for a connection's feeds

In 0.4 the benchmark's generator took 96 µs for a commit at a dense load. HTTP/2 and tonic had 27 of them, with their sends, and feeds 10. On the node they had 39 and 12.

## Frames

A session or a stream of feeds is now an HTTP/1.1 connection that was upgraded. It carries the messages of the gRPC contract, each after gRPC's five bytes of prefix. Only the writes changed: they travel as the commit's one buffer.

| option | why, or why not |
|---|---|
| **The same messages, without HTTP/2** | One reader checks limits and counts memory for both (`node/src/grpc/inbox.rs`), and one session answers. A new field reaches both at once. The fallback is the same bytes through tonic. |
| Postcard of the core types | Not built. It needs a second table of limits, and must keep clients from sending what only nodes may, such as authors and uploads. In the client's profile no function of prost reaches 0.35%. |
| Frames tunnelled through a new gRPC method, as the fallback | A node of 0.4 could not serve it. |

- **Any answer but 101 means gRPC**, for that connection. So the client needs no second parser for refusals: if the node itself refused, gRPC says why. The cost is a second connection for each refusal.
- **Packed writes go only over frames.** A node of 0.4 would skip the unknown field, and save an empty commit.
- **Heartbeats replace pings.** Each end sends an empty message each second. Nothing answers them, so none waits behind an upload in the other direction. An end does not count time in which it stood still itself.

## Feeds

Each commit used to wake every feed of its volume, which looked at the replica, checked the commit and planned its parts, under five layers of streams.

Now a feed that has reached a volume's head joins that volume's row in its connection's table (`engine/src/feeds/table.rs`). The table does those steps once, and adds a few bytes for each feed. It knows no other case.
Without credit, or at a large commit, a gap, a deletion or another history, it hands the cursor back, and the feed's old code decides.

The plan was that a current feed has no stream at all. It keeps one, asleep, for its heartbeat every 2 s and for finding a prefix's new volumes. Dropping it would have meant a second copy of those rules, or opening the feed anew at each large commit. Feeds of rows, `Follow` and HTTP do not use the table.

## Measurements

`fencepost bench --scale 0.12 --nodes 1`, two builds side by side on four cores each, without link-time optimisation, for 7 s. Other work kept the machine's load near 70, so only figures in one row compare. Each row is one run, and no answer was wrong.

| µs a commit | generator | node |
|---|---|---|
| Frames, against frames and the table | 66 to 51 | 110 to 77 |
| Before this work, against both. Only the second was being profiled. | 77 to 70 | 121 to 111 |

The builds also differ by other work that landed meanwhile, such as links on the loop, so the node's figures are not this change's alone. Frames were not timed by themselves, nor was `--scale 1`.

What is left in the generator is flat: sleeping and waking 14%, copies 9%, the checks' hashes 4%, and no other function over 2.1%. Packing a draft in place was not built: `Writes::pack` has 0.5%.
