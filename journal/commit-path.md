# The path of a commit

A commit cost the nodes 270 µs in 0.1 and in 0.4. A plain epoll loop that carries the same traffic costs 38. Tuning gave a factor of 1.5, twice. The rest is the path's shape: in 0.4 a commit took 12 locks 26 times, crossed seven tasks, allocated 107 times and was decoded and encoded again in every layer. The aim is 80 µs. This entry has the design, [what each step has gained](#measurements) and [what is left](#what-is-left).

| step | state |
|---|---|
| The crates `wire` and `edge`, and [the edge machine](#the-edge-machine) | Done. |
| [One buffer](#the-buffer) for a commit's writes, with [shifts](shifts.md) and authors | Done. |
| Only the stamp for the proposer | Done. |
| [A handshake](#the-peers-handshake) with a range of versions | Done. |
| A cached begin or read in one step | Done. |
| [The loop](#the-loop), with [links](links-on-the-loop.md) and clients' connections on it | Done, with a lock for each machine, where the plan had none. |
| [Plain frames, and a table of cursors](frames.md) | Done. |
| Packing a draft in place | Not built. |
| Forks | Designed below, and not in this release. |
| 80 µs a commit | [Missed](#calls-and-the-loop). |

## Who owns what

| where | owns |
|---|---|
| `crates/wire` | Messages, and the list of a shard's segments. No Tokio. |
| `crates/sequencer` | One lane's decisions. No Tokio. |
| `crates/edge` | A node's attempts, turns and commits in doubt. No Tokio. |
| `bucket/src/event_loop.rs` | The loop's thread. |
| `node/src/session/` | A client's calls and open attempts, whatever carries them. |
| `engine/src/edge/` | That machine's driver, an attempt's reads, and uploads. |
| `engine/src/{links,lanes,transport}/` | Connections, takeovers, puts and compaction. |
| `engine/src/replicas/` | Each followed volume's window and cached pages, and relays. |
| `engine/src/reads/` | Heads, listings and commits that a window lacks. |
| `engine/src/pages/` | Every miss, the disk, warming and eviction, with its own state for each replica. |
| `engine/src/feeds/` | Cursors. |
| `engine/src/homes.rs` | Where SQL runs. |

`crates/engine/tests/layers.rs` keeps the engine's modules free of import cycles.

## The buffer

A commit has three parts, by who makes them.

| part | made by | fields | size |
|---|---|---|---|
| Terms | the proposer, for the sequencer alone | base, reads, resize | tens of bytes; dropped at the verdict |
| Body | the proposer, and never changed | id, attributes, changes | the id is inline, and the writes are one buffer |
| Stamp | the sequencer | head, the size before, digest | 60 bytes |

The stamp cannot share an allocation with the writes unless the sequencer copies them, so `Commit` stays a small struct around one `Writes`. That type is immutable, can only be made checked, and carries its content hash. Its bytes are the same in memory, on a link and in a slot:

| bytes | field |
|---|---|
| 4 | `n`, the number of writes |
| 4 | for each write, its key: bit 31 is the kind, bits 12 to 30 the page, bits 0 to 11 the offset |
| 4 | for each write, after its key, where its data ends, counted from the start of all data |
| rest | the data, in order |

Numbers are little-endian. Entries ascend by page and offset, so a page's writes are found by binary search. One pass checks that no write is empty, leaves its page or overlaps the last, and that the last ends where the buffer does. That pass is the only parser, and the only way to a `Writes`. The content hash is the one of formats 1 to 4, so no checksum changes.

- **A node copies it once**, out of the frame that brought it. A slice would pin a whole read buffer for as long as the window keeps the commit.
- **Segments keep their own layout**, which compresses better and is what formats 1 to 4 hold. A block's decoder packs each commit's writes.
- **Shifts** take kind 1. [Their entry](shifts.md) has the form that was built.
- **Forks** (planned) are a variant of `Changes`, and have no buffer. Caches, updates and feeds ask `Changes::uncarried`, and all that must fetch the bytes match on the variant.
- **Authors** are an attribute with the letter `a`. Attributes are outside the checksum, and the digest has only the note, so a resend under a renewed token is still the same commit.
- **Rows** lie behind the buffer in memory and on links, and are never stored. [Their entry](attached-rows.md) has the form that was built.

Rejected: protobuf as the buffer, which the gRPC face could pass on unread, since it has no canonical form to hash and no index. And postcard's own encoding of the writes, which would keep slots as they are, but can only be walked from the start.

**The proposer gets back only the stamp.** `Answer::Saved` is sent after the commit itself, on the same link. So when the proposer follows directly and has not been lent the commit, the sequencer sends `Reply::Stamped` in its place, on links between nodes. The link keeps each proposal under its question's number until that is answered, even if its asker has gone, and puts the commit together as `Borrowed` does for loans. A stamp is small, so the link's window does not hold it back.

## The peers' handshake

Up to 0.4 each request named one version, and any other was refused. Postcard has no field tags, so any change broke every message. From protocol 5 on (see `wire/src/{versions,encoding}.rs` and [upgrades](upgrades.md)):

1. **Versions are a range.** The header `fencepost-peer-version` is `5-6`, the oldest and the newest that the node speaks, or `5` for one. The answer's header has the highest that both speak, and a connection keeps it for life. With none, the refusal names both ranges. A call and a `Hello` are encoded in the oldest version of the caller; the other node can read that even if its own range starts later, since versions only append. A release speaks its own version and the one before.
   - A tunnel's ends never see each other's headers, so `Hello` and `Report` name the ranges, and each end works out the choice. A report that named the choice would have to differ by link, and one is shared by all. `Opening::Tunnel` holds the inner opening as bytes, so the node between drops no field.
   - A sequencer that shares no version closes the link without a `Goodbye`, which would say that the lane is free.
   - A ring in the inbox keeps the layout that 0.4 reads, with the oldest version first, and has the newest as an added field.
2. **Each message on a link has its length**, as a varint before it: one byte more up to 127 bytes, and two up to 16 KiB. The decoder ignores bytes that are left in a message. The encoder moves the message up to make room, where asking Postcard for the size would walk it twice. Neither way was timed.
3. **A message gains a field at its end**, as `Added<T>`, which reads as its default where the message ends early. A byte before the value tells that from a value that is cut short, as Serde gives the same error for both. `Report`, `Presence`, `TurnTerms` and `Question::Commit` are each last in their messages, so all can grow. An old node ignores such a field, so it must be advice. It needs no new version.
4. **A new variant needs a new version**, and is sent only on links that have agreed on it. An unknown one ends the link. Variants are only appended. `wire/tests/protocol.rs` holds the bytes of one message of each kind, for each version that is spoken, and fails for a variant that has none.
   - Each end of a link keeps the other's range, and asks `Versions::allow`. Relays and calls keep none, so a new variant there must first be passed on from the headers.
   - The test has only the types of `wire`. It lacks a relay's frames, copies of pages, and the questions of history, SQL and consumers. Those ignore bytes at their ends too.
5. **Formats wait for the operator.** The bucket names the format that nodes may write, and `fencepost upgrade --finish` raises it once every node's mark says that it reads the new one. A new kind of commit, such as a shift or a fork, is refused until then, so no follower gets one that it cannot read.

## The edge machine

`crates/edge/src/interface.rs` is the reference, and `lib.rs` draws the states.

| | |
|---|---|
| Inputs | `Call` (`Begin`, `AwaitTurn`, `Commit`, `Confirm`, `Settle`), `Abandon`, `Answered`, `Linked`, `ExcerptFellShort`, `Tick` |
| Outputs | `Reply`; for the link `Ask`, `Send`, `Forget`, `AwaitLink`; for replicas `Expect`, `Pin`, `Preview`, `FollowDirectly`, `Lost`; for pages `Queued`; `DiscardUpload` |
| An attempt | `Running`, `Peeking`, `Queued`, `Sending`. A sending waits for a link, an answer or a pause, and is in doubt or not. |
| A volume's turn | `Idle`, `Resting`, `Asking`, `Holding`. A quiet volume has no entry. |

It reads the links and the replicas through the trait `World`, and changes them only through outputs.

**A node has one edge.** It began with one for each shard, to spread the lock. But the pages that a node sends flush a core's 1 MiB of cache about every 15 commits, so each shard's five tables were cold at every step, and each had a task and a timer.

**Admission, opening a replica and misses did not become states**, as was planned. `Service::begin_now` and `Transaction::read_now` do the cached case in one step, and give `None` if they would wait. The caller then uses `begin` or `read`, which share those steps. (`begin_now` was [deleted later](p99-and-wake-ups.md#less-code).) So the machine did not grow, and waits stay plain `await`s. Every start passes `Routes::admits` or `Routes::admit`, which is where a rule of admission goes.

## The loop

The loop is one thread with Tokio's scheduler for a single thread. Each link's end, each relay's end, each lane's timer and the edge's timer is one task there. A task reads once, steps a machine for each message, and writes once. Tasks run in the order in which they were woken, so one that has been given output runs behind all the sockets that were ready, and that output leaves in one write.

**The plan was one future that owns everything, without locks.** It would have needed its own ready list, wakers and mailbox, which is what that scheduler is. It was dropped for three reasons:

- An uncontended lock costs next to nothing. No lock is among the profile's first hundred functions. What cost was waking other threads.
- SQL and HTTP run on other threads. With a lock they begin and read without a hop, and with a mailbox each would wake two threads.
- A full loop can shed its clients' sessions to the pool, so it needs no second loop.

So each machine has one lock and one driver, as in quinn. That future was not built, so the two were not timed against each other.

**Clients' connections run near the loop.** Such a task runs on the loop while its last run was brief and the loop has time, and otherwise on the pool. So a quiet node wakes one thread for a commit and its feeds, and a feed that catches up holds no commit back.

**A busy loop paused**, [until that proved to cost the p99](p99-and-wake-ups.md), so that its rounds began at least 400 µs apart. More messages then share each sleep, read and write. A commit passes about five rounds, so it should wait about 1 ms longer. The pause follows only a round of 100 µs or more, since one client that reads page by page also keeps the loop busy.

**Replicas keep their lock.** Snapshots without one would make each commit copy every page that it patches while a reader is open, which on a busy shop is always.

## Measurements

### The machine and the buffer

Builds ran side by side, each pinned to four cores of one 32-core machine, as release builds without link-time optimisation. *Dense* is `fencepost bench --scale 0.06 --nodes 2` on two lanes, and *thin* is `--scale 0.03 --nodes 12 --threads 2`, for 7 s after 8 s of warming. The figure is the nodes' CPU time for a commit, from `schedstat`. The cores were rotated between the dense runs.

**Other work kept the machine's load at 130 to 220.** Nodes waited for a core seven to twelve times as long as they ran, so latencies mean nothing, and in two dense runs every build had sales fail. No answer was wrong. The machine has no instruction counters. Differences under about 5% are noise, so measure these again on a quiet machine.

| µs a commit | dense, three runs | thin, one run |
|---|---|---|
| Before | 154, 164, 160 | 508 |
| The machine | 164, 168, 169 | 540 |
| The buffer too | 166, 174, 160 | 515 |

- **The machine cost 2 to 7%**, in every run. A profile gives the edge's own functions 2.6% of the time against 1.7%. At that step it had added a oneshot for each begin, a second table of questions, look-ups of the replica by name and a timer task for each shard, and taken none of the outer layers away.
- **The buffer gained nothing that could be measured.** The estimate had been 25 µs for the whole buffer. But on this load, with few small writes in a commit, Postcard and Serde had only 1.7% of the profile and hashing 0.4%. It should count for more in SQL, whose commits have dozens of writes; that is not measured. Shifts and plain frames build on it.
- **The buffer has a cost:** a client or a node that makes a large commit holds its bytes twice while it is sent. Packing a draft in place would end that.
- **Where the time is**, after both, with two threads a node: the kernel 27%, the allocator 10%, Tokio's own functions 8%, copies 5%. No function of ours has 0.6%. So the gain must come from fewer wake-ups, tasks and allocations, which the later steps aimed at.

The move to a machine shifted the simulator's random draws, as any change to the engine does. Four old weaknesses showed that way, each with a note in `bugs/`. Expect more, and budget for them. Seed 2022 still passes only narrowly, so a planted fault can seem caught by it.

### The stamp

It was first tried as commit 6dc0b518, and taken out because one seed of the simulated power loss just missed its bound. Over six seeds that p99 was 92 to 119 ms with it and 98 to 115 without. It is in now.

### Calls and the loop

**The aim is missed by far: these steps have saved about a fifth.** Two builds ran at once on the same eight cores, without link-time optimisation, which saves 7% more. *Dense* is `--scale 0.12 --nodes 2`, and *thin* is `--scale 0.03 --nodes 24` with two threads each, both on two lanes. Each pair ran once, and no answer was wrong.

The machine's load was 30 to 130. A node that waits for a core gathers its messages by itself, which hides much of what fewer wake-ups gain. Only the two figures of a pair compare, and no latency does.

| change | dense, µs a commit | thin | remarks |
|---|---|---|---|
| A cached begin in one step; one timer for a session | no gain shown | no gain shown | Those pairs ran on different cores, and their generators differed as much as their nodes. |
| Those, one edge, plain frames, links and relays on the loop | 216 to 170 | 929 to 792 | The plain epoll loop took 67 and 168 beside them. |
| Feeds near the loop | | 945 to 846 | The pool's sleeps fell from 2.5 to 1.0 a commit. |
| Memory is looked at less often while there is room | | 22 to 6 | That thread alone. |
| Pauses of 400, 500 and 1,000 µs, on three nodes | 145 to 141; 136 to 131; 140 to 145 | | Not shown. The loop hardly slept anyway. On the plain loop they gave 38 to 29. |
| Sessions leave a full loop, on one node | 90 to 93 | | The loop's own part fell from 42 to 33. No core was free to show a higher peak. |
| All, with the stamp and the allocator's stacks, at a load of 130 | 166 to 130 | 839 to 718 | |

A relay's follower now answers once in 48 KiB, and not every frame. Relays, links and the look at lateness share their timers' moments. Neither those nor the single edge were timed alone.

Tried and dropped:

- **No foresight.** The nodes' CPU stayed at 218 against 216 µs. Attempts rose from 1.09 to 1.29 a commit, the generator's CPU by 5%, and the contended volumes' p99 from 107 to 138 ms.
- **Prefetching** a batch's replicas, pages and commits, with tables that keep questions of one age side by side. Applying commits fell from 10.1 to 9.3 µs. That did not pay for its unsafe code.

The wrong guess was that the layers of futures and timers were most of what calls cost. Calls and attempts still take about 30 µs, against an aim of 15, and no function of theirs has 1% of the profile. Decoding a sale's two small messages alone takes 3 µs. So the code itself is probably cold, or shares its core. This machine has no counters to tell.

### Three load tests moved with the simulator's draws

- **`cut_off`, seed 1.** Four seconds after the cut healed, the planner moved 63 shards at 754 commits a second. It probably took the node's catching up for a bulk load. That rule has gone, and the test passes.
- **`rush_on_thin_hubs`** allows the worst second a p99 of 1,000 ms on 24 seeds. With the planner that learned capacities they gave 675, 559, 483, 422, 406, 550, 535, 349, 923, 585, 376, 805, 287, 417, 935, 545, 701, 359, 725, 593, 473, 464, 654 and 1,155. With the present one they give 588, 530, 231, 257, 442, 754, 379, 422, 335, 334, 272, 577, 390, 226, 263, 647, 272, 416, 393, 273, 759, 247, 427 and 281.
- **`partition_with_nearly_full_hubs`** expects a known miss, which seed 0 stopped showing. Seeds 1 to 8 all show it, so the test now goes on to further seeds, under the same ceilings.

## What is left

| dense, at `--scale 1 --pages 32`, before the stamp and the feeds' table | share |
|---|---|
| The loop's reads and writes | about 12% |
| Calls, attempts and their answers | 22% |
| Copying pages to the socket's buffer | 3% |
| Replicas | 11% |
| Encoding and decoding on links | 6% |
| Sequencers | 6% |
| Feeds | 9% |
| Puts | 8% |
| Compaction | 14% |

A thin node sleeps about six times and writes six packets for each commit, at over 100 µs each. The plain loop does so five times, at 35.

Not tried: a profile-guided build, which gave a prototype 10 to 13%; one unit of code generation; writing pages to the socket from where they lie; and holding a quiet volume's proposal until just before its lane's next put.
