# Rows that travel with their commit

Each node with a subscriber decoded every sale, at about 165 µs, and needed the shop's pages for it. On 400 nodes that would be 5.8 decodes a sale.
Now the node that ran the SQL decodes it, just before it proposes the commit.

## Choices

| question | chosen | rejected, by reasoning |
|---|---|---|
| Where do the rows lie? | Behind the writes, in the same buffer, and on links as a variant of `Changes`. Grants, relays, pulls and stamps carry them with no code of their own, and `Commit` keeps its size and so its weight. Slots strip them. | A last field of each message, as first planned. Most messages have lists of commits, whose items cannot gain a field. |
| In what form? | The feed's own protobuf, in LZ4 with the writes as its dictionary. A follower checks a hash, unpacks, and sends the bytes from its table of cursors. | A compact form without column names. Every follower would need the schema, and encode the rows again. |
| Who pays? | A follower asks through the sequencer as a feed starts and every 256 commits, and a writer attaches rows to the next 1,024. Nobody needs a timer, and the sequencer keeps only the LSN of the last request. | Attaching always. A flag in `Follow`, which each relay, takeover and closed feed would have to keep right. |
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

## The first commits matter most

At first a follower asked at its first commit, so two or three came without rows. I took that for harmless. But a new reader misses a dozen pages one after another, which is enough to have a shop of 8 MiB fetched whole.
Four things could leave a commit without rows, and each has its own remedy:

| cause | remedy |
|---|---|
| Nobody has asked yet. | A feed asks as it starts, and again when rows stop coming. |
| The home comes after the request. | The sequencer tells each new follower. Attaching to a new home's first 256 commits was rejected, as shops without feeds would pay. |
| SQLite has not parsed the tables. | A new reader starts with the tables that its node parsed last. |
| The search for a page's table meets a cold leaf of another table. | It goes on to the other tables, and gives up only if none has the page. |

On 280 cold shops and 8 nodes, followers then decoded 85 commits in all, of 20,145 that were made. The remedies were not counted one by one.
A feed of one volume still reads the header as it starts. That read made its node keep every page that the shop gained, which it no longer does.

## Where the bytes between nodes go

280 shops on 8 nodes, with counters in the code. One run of 10 s on freshly imported shops, whose full leaves split more often than they will later.

| | bytes each | copies a sale | bytes a sale |
|---|---|---|---|
| A commit's data | 2,193 | 3.5 | 7,726 |
| Its rows: 1,491 plain, 919 in LZ4, and with the writes as a dictionary and the hash | 669 | 3.5 | 2,359 |
| Its table of 40 writes, which was 320 bytes and is now about 120; envelopes; all else on links | | | 1,109 |
| Requests that are passed to a home, and their answers, in LZ4 | 851 | 1.1 | 952 |

The counters and the sockets covered different seconds. The sockets gave 11,322 bytes a sale, and 17,710 in a run with another seed, before the dictionary, the short table and the packing of requests.
So the data and its copies are the cost. Two further steps were only worked out, and neither reaches the target of 5 KB alone:

- **Followers of rows get no writes.** By these sizes that leaves 7.8 KB, as the rows lose their dictionary. A replica would need a second window that only feeds of rows may see, and each relay two kinds of follower. The simulator makes no rows, so it could check none of that.
- **The home packs writes and rows together with Zstandard.** That leaves about 7.7 KB, for an estimated 45 µs more a sale. Both together would give about 5.6.

[The quiet machine's figures](speed-of-0.5.md#with-attached-rows) are for 1,500 shops.

## What is left

- Followers without a feed of rows get them too, and every commit repeats its tables' columns.
- Only feeds of all tables, without a snapshot, over frames or `FollowMany`, get the bytes from a table of cursors. Others unpack them into rows, on a task. A feed over HTTP has its connection to itself, so a table would share nothing.

Feeds are woken at most every 4 ms, and a build without that gap was tried. Side by side at `--scale 0.12 --nodes 2` on 8 lanes, the median event came after 0.3-0.5 ms in place of 2.6-2.8.
But a commit cost the nodes 197 and 225 µs, against 191 and 219. On one lane with a bucket of 3-8 ms it was 203 against 230. The machine's load was 115. CPU is the scarcer, so the gap stays until a quiet machine says otherwise.
