# No request takes a node down

## The problem

Release 0.1 admitted a request after it had been received and decoded, and stopped counting it before its answer had
left. A reading of the code found four ways around its budgets. Trying each kind of input on a real node found the rest.

Each row is one run: two nodes with 2 threads and a cache of 32 MiB, one flooding client, and another that commits through
the same node over a new connection each time. A node was killed at 2,500 MiB. The machine's load was 10 to 75 on 32 cores. 0.1 is
a release build, and the other a debug build of `22637ba`.

| The client sends | 0.1: peak MiB | the other writer | now: peak MiB | its slowest commit |
|---|---|---|---|---|
| One session message of 31 million empty calls | 1,480 | a commit unanswered in 10 s | 182 | 0.09 s |
| A listing with 60 MiB of `after` | killed | | 184 | 0.09 s |
| 10,000 bodies that stop at 250 KB | killed | | 1,548; [now 830](#what-we-got-wrong) | 3.6 s; now 0.8-1.6 |
| 8,000 heads that stop at 350 KB | 2,200 | 3.1 s | 58 | 0.39 s |
| 50 gRPC messages that stop at 60 MiB | killed | | 606 | 0.26 s |
| 1,800 reads of 2 MiB, never read | killed | | 406 | 0.80 s |
| Unread sessions, and idle ones after a 30 MiB message | killed | | 157 | 0.09 s |
| Commits that read 9 million scattered pages | 382 | a commit failed after 8 s | 221 | 0.14 s |
| Commits that read every second page of a full volume | 190 | 0.48 s | 80 | 0.20 s |
| One commit of 32 million empty writes | 1,865 | 0.08 s | 184 | 0.08 s |
| JSON with 32 million reads; with 5 million cursors | 679; 628 | 0.09; 0.41 s | 238; 164 | 0.08 s |
| A valid commit of 5.4 million one-byte writes | 969 | 0.33 s | 969 | 0.22 s |

The last is allowed by the manual, so it stays. It counts with its decoded size, so only one runs at a time.

## Limits on fields

We reasoned about three places for the check, and built the last.

- **After decoding** is too late: decoding is what multiplies.
- **A tonic codec** sees a message only once it is whole, so it cannot count a half-sent one. Tonic's reader also keeps a
  buffer as large as a stream's largest message for as long as the stream lives.
- **Our own reader** (`grpc/messages.rs`) collects a message under a count, and walks it against the contract's descriptors
  and one table (`bounds/fields.rs`). A field that the table does not name gets 1 KiB or 512 entries, so a new one is safe.
  A session takes 256 calls at a time from a message, so the number of calls needs no limit, and a call past a limit fails alone.

JSON has no such walk. Counting its commas bounds all lists at once. A peer's message is bounded by its length before it is
decoded, by kind (`transport/bounds.rs`). What a sequencer sends still has only the 64 MiB of a frame.

Page numbers past the largest volume are all read as one, so a set of reads has at most 262,145 runs, whatever was sent.

## Memory that waits for a client

| Option | Why not |
|---|---|
| Count it and refuse newcomers | That was 0.1 for exports: 22 stalled ones locked out every restore and large commit. |
| A share for each client | At an edge node all clients have one address, and connections are free. |
| A least rate, or a deadline | It cuts off slow clients that harm nobody, which the manual of 0.1 allowed. |
| **Evict the longest wait when a newcomer needs the room** | Chosen. It needs no identity, and costs nothing while there is room. |

The unit of eviction is the connection, as that frees what hyper and h2 hold too. The price: its other streams break with it.
An answer counts until the connection drops its bytes, which `Bytes::from_owner` tells us. Only one frame in 16 KiB is wrapped so.

The hot path did not measurably change. `cargo bench -p fencepost-node` on a quiet machine, medians of 5 with their ranges, in µs:

| | Transaction | Feed event |
|---|---|---|
| Before (`94ed249`) | 54.3 (53.6-55.6) | 9.3 (8.6-11.5) |
| After (`6aeb8e6`) | 55.3 (50.9-66.0) | 9.2 (8.0-12.7) |

## What we got wrong

- We first counted only the bodies, and 10,000 slow ones still took 1,826 MiB. Hyper keeps a read buffer of up to 400 KiB for each
  connection. It is now 128 KiB, and counted.
- That left 1,060-1,548 MiB. An evicted connection frees its memory when its task next runs, behind thousands that are each ready
  to take more. Connections now yield while much is unfreed: 814-870 MiB in three runs, with the slowest commit at 0.8-1.6 s
  against 0.9-1.4 s without, side by side. Yielding by a plain wake-up gave the same memory, but commits of 5-10 s.
- We guessed 100 bytes for each volume of a feed. 600 feeds of 14,000 volumes took 1,900 MiB, so it is 230.

## What is left

- Feeds and sessions are refused at their budget, not evicted, so one client can take all of it. Volumes that join a prefix
  feed later are not counted.
- An open attempt is counted, but does not expire, and the commits that its turn pins are not counted.
- Idle connections are bounded only by the limit on open files. The queues of links between nodes are bounded by time, not bytes.

Since counted: [volumes that join a feed](bugs/volumes-of-prefix-feeds-pass-the-memory.md), [an attempt's commits](bugs/attempts-keep-uncounted-commits.md) and [connections](bugs/idle-connections-pass-the-memory.md).

## An honest writer lost its connection in a flood

The flood of slow bodies closed a bystander's connection in about two runs of five. The first guess was its small request, which can be the oldest share when the
node is behind. Sparing those alone changed nothing. Its connection had once sent a large body, so its read buffer counted as a large share that waited for the client, all the
while the node worked on its commit. A connection that has sent a whole body is now among the last to go. Twelve runs of twelve then passed.
