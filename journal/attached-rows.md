# Rows that travel with their commit

Each node with a subscriber decoded every sale, at about 165 µs, and needed the shop's pages for it. On 400 nodes that would be 5.8 decodes a sale.
Now the node that ran the SQL decodes it, just before it proposes the commit.

## Choices

| question | chosen | rejected, by reasoning |
|---|---|---|
| Where do the rows lie? | Behind the writes, in the same buffer, and on links as a variant of `Changes`. Grants, relays, pulls and stamps carry them with no code of their own, and `Commit` keeps its size and so its weight. Slots strip them. | A last field of each message, as first planned. Most messages have lists of commits, whose items cannot gain a field. |
| In what form? | The feed's own protobuf, in LZ4. A follower checks a hash, unpacks, and sends the bytes from its table of cursors. | A compact form without column names. Every follower would need the schema, and encode the rows again. |
| Who pays? | A follower asks through the sequencer every 128 commits, and a writer attaches rows to the next 1,024. Nobody needs a timer, and the sequencer keeps no state. | Attaching always. A flag in `Follow`, which each relay, takeover and closed feed would have to keep right. |
| What may the commit wait for? | Nothing. The reader gets only pages that are in memory, and about 2,000 looks at them. It keeps no copies. SQLite parses the tables' statements in the background. | Waiting with a timeout, which a large schema would use up at every commit. |

A reader that skips a commit loses its pages. So where commits with rows and without take turns, as with tills of both kinds, a follower decodes all of them as before. The writer's work is then wasted.

## Figures

`--scenario stores --sql-over-http --rows --median-mib 2 --largest-mib 16 --hot-mib 32 --stores 140 --nodes 8 --threads 2`, which is 750 sales a second with about 8.5 deliveries each.
Release builds without LTO, each on four cores of a shared machine with a load of 40 to 100, for 12 s. The seeds differed, and no answer was wrong.

| for each sale | before | after |
|---|---|---|
| Nodes' CPU in µs, three pairs of runs | 1,778; 1,934; 1,939 | 1,604; 1,719; 1,640 |
| The reader's own functions, in the second pair | 168 | 58 |
| Those of feeds and of encoding | 38 | 26 |
| The generator's CPU in µs; the third pair had `--network` | 312; 318; 480 | 280; 276; 455 |
| Bytes between nodes, in the third pair | 18,055 | 19,682 |

The profile had no stacks, so its two lines leave out copies, allocation and reads of the replica. The "after" builds include the reader's quicker passing of cells.
The generator's gain is from the client's decoder, which builds each row once.

## What is left

- The rows add 9% to the bytes between nodes here. Followers without a feed of rows get them too, and every commit repeats its tables' columns.
- A follower still reads pages for a feed's first two or three commits, and patches them until its cache drops them.
- Only feeds of all tables, without a snapshot, over frames or `FollowMany`, get the bytes as they are. Others unpack them into rows, on a task.
