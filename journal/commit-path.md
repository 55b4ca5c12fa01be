# The path of a commit

A commit cost the nodes 270 µs in 0.1 and in 0.4. A plain epoll loop that carries the same traffic costs 38. Tuning gave a factor of 1.5, twice. The rest is the path's shape: in 0.4 a commit took 12 locks 26 times, crossed seven tasks, allocated 107 times and was decoded and encoded again in every layer. The aim is 80 µs. This entry fixes what the steps share, and ends with [their order](#the-steps) and [what each has gained](#measurements).

## Who owns what

| where | owns |
|---|---|
| `crates/wire` | Messages, and the list of a shard's segments. No Tokio. |
| `crates/sequencer` | One lane's decisions. No Tokio. |
| `crates/edge` | One shard's attempts, turns and commits in doubt. No Tokio. |
| `engine/src/edge/` | The driver of those machines, an attempt's reads, and uploads. |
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
- **Forks** are a variant of `Changes`, and have no buffer. Caches, updates and feeds ask `Changes::uncarried`, and all that must fetch the bytes match on the variant.
- **Authors** are an attribute with the letter `a`. Attributes are outside the checksum, and the digest has only the note, so a resend under a renewed token is still the same commit.
- **Rows** travel as a last field of the messages that carry a proposal or a commit, and are never stored. They begin with the XXH3-128 of the base's checksum, the content hash and their own bytes. A receiver uses them only if that matches the commit's parent, and otherwise decodes the pages as today. They count in `Reply::size_bytes`, but not in `Commit::weight_bytes` or a scan's bytes, on which verdicts depend.

Rejected: protobuf as the buffer, which the gRPC face could pass on unread, since it has no canonical form to hash and no index. And postcard's own encoding of the writes, which would keep slots as they are, but can only be walked from the start.

**The proposer gets back only the stamp.** `Answer::Saved` is sent after the commit itself, on the same link. So when the proposer follows directly and has not been lent the commit, the sequencer sends `Reply::Stamped` in its place, on links between nodes. The link keeps each proposal under its question's number until that is answered, even if its asker has gone, and puts the commit together as `Borrowed` does for loans. A stamp is small, so the link's window does not hold it back.

## The peers' handshake

Up to 0.4 each request named one version, and any other was refused. Postcard has no field tags, so any change broke every message. From protocol 5 on (see `wire/src/{versions,encoding}.rs` and [upgrades](upgrades.md)):

1. **Versions are a range.** The header `fencepost-peer-version` is `5-6`, the oldest and the newest that the node speaks, or `5` for one. The answer's header has the highest that both speak, and a connection keeps it for life. With none, the refusal names both ranges. A call and a `Hello` are encoded in the oldest version of the caller; the other node can read that even if its own range starts later, since versions only append. A release speaks its own version and the one before.
   - A tunnel's ends never see each other's headers, so `Hello` and `Report` name the ranges, and each end works out the choice. A report that named the choice would have to differ by link, and one is shared by all. `Opening::Tunnel` holds the inner opening as bytes, so the node between drops no field.
   - A sequencer that shares no version closes the link without a `Goodbye`, which would say that the lane is free.
   - A ring in the inbox keeps the layout that 0.4 reads, with the oldest version first, and has the newest as an added field.
2. **Each message on a link has its length**, as a varint before it: one byte more up to 127 bytes, and two up to 16 KiB. The decoder ignores bytes that are left in a message. The encoder moves the message up to make room, where asking Postcard for the size would walk it twice. Neither way was timed.
3. **A message gains a field at its end**, as `Added<T>`, which reads as its default where the message ends early. A byte before the value tells that from a value that is cut short, as Serde gives the same error for both. `Report`, `Presence`, `TurnTerms` and `Question::Commit` are each last in their messages, so all can grow. An old node ignores such a field, so it must be advice, as rows and zones are. It needs no new version.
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

It reads the link and the replicas through the trait `World`, and changes them only through outputs. That let it land before it owns them. There is one machine for each shard, under one lock, until the loop owns all 64.

What it has yet to take in, each as a state with the attempt's one deadline:

| state | replaces | input that ends it |
|---|---|---|
| `Admitting` | `Routes::admit` and its sleeps | `Tick`, `Terms`, `Linked` |
| `Opening` | `Reads::replica` | `Following` |
| `Fetching` | the await in `Attempt::read`; the output `Fetch` goes to `pages/` | `Fetched` |

`Begin` then names its first pages and the state that the client has, and `Reply::Run` brings both. `Call::Read` joins the calls. A cached begin is then one step with no await.

## The loop

The loop is one future, `Core::run`, alone on a current-thread Tokio runtime with a thread of its own. It uses Tokio for epoll, timers and TLS only, through `poll_read` and `poll_write`. So `Host` and `Network` stay as they are, and the simulator runs the same future. A loop of our own on epoll would save little, and would need a second driver for the simulator.

It owns the 64 edges, the routes, each link's state, each running lane's `Core`, and the sockets of links and framed clients. Each socket has a waker that puts its number on a ready list. A round:

1. Reads the clock once.
2. Takes the mailbox: calls from gRPC, HTTP and SQL, finished puts, fetched pages, new sockets. It is one `Mutex<Vec<Event>>` that is swapped out, and only a push to an empty one wakes the loop.
3. Reads each ready socket once, up to 256 KiB, and steps a machine for each message. A local link is a function call.
4. Ticks the machines that are due.
5. Writes each socket that has output, once. A socket that is full keeps its bytes, and its peer gets no more credit.
6. Gives each gRPC session its answers as one batch.

Nothing on it may take over 200 µs: no compression, no listing, no dropping of a large batch. Dialling, searching for a sequencer, puts, compaction, misses and feeds that are behind stay tasks on the other runtime, and hand the loop their results.

**Replicas keep their lock for now.** The loop is their only writer, and SQL and misses read under it for a few microseconds. Snapshots without a lock would make each commit copy every page that it patches while a reader is open, which on a busy shop is always. If the profile shows the loop waiting there, publish `Arc`s of 64-page chunks for that volume only. No thread of low priority may take the lock.

## The steps

Each lands alone, deletes what it replaces, and passes the simulator, the planted faults that it touches and the fault tests. Time it against the commit before, dense and thin.

| | step | files | deletes | after |
|---|---|---|---|---|
| E1 | Attempts, turns and doubts as a machine. **Done.** | `crates/edge`, `engine/src/edge/` | four locks of a replica, a task for each turn, requests sent by `Drop` | |
| B1 | `Writes`. **Done.** | `core/src/writes.rs`, and all who read writes | `Vec<Write>` in commits, repeated checks and hashes | |
| B2 | The stamp for the proposer | `sequencer/src/loans.rs`, `links/serve.rs`, `wire` | the echo | B1 |
| B3 | The handshake, points 1 to 4. **Done.** | `wire`, `transport/{pipe,bounds,mailbox}.rs`, `node/src/peer/` | the single version | |
| E2 | `Admitting`, `Opening`, `Fetching`; begin and read without an await | `crates/edge`, `engine/src/edge/`, `links/admission.rs` | `in_time` and the oneshot on a cached call; `foresight.rs`, if a run without it agrees | |
| E3 | Sessions pass batches: `Service::calls(batch, sink)` | `node/src/grpc/{session,attempts}.rs`, `node/src/api/attempt.rs`, `service` | a boxed future, a lock and two timers for each call | E2 |
| L1 | A link's state as a machine: questions, pings, receipts, loans | `links/{link,pings,serve,upkeep}.rs` | five locks of `Link`, `Recipient`; a tick for each link becomes one for each node | |
| L2 | One task reads, steps and writes a link, at both ends | `transport/pipe.rs`, `lanes/{running,roster,drive}.rs`, `node/src/peer/frames.rs` | the writer tasks and their channels | L1 |
| L3 | The loop owns L1, L2 and the edges | new `engine/src/core/`, `edge/drive.rs`, `lanes/drive.rs` | both drivers' locks and timer tasks, `Pipe::pair` | E3, L2 |
| F1 | An event is encoded once, straight from the commit | `node/src/grpc/{feed,feeds}.rs`, `node/src/api/delivery.rs`, `proto/src/event.rs` | the `Event` built for each stream | B1 |
| F2 | A feed that is current is a cursor in its connection's table | `feeds/`, `replicas/alerts.rs` | a stream and an alert queue for each feed | F1 |
| C1 | Plain frames for the Rust client, with `Writes` as they are | `crates/client`, new `node/src/frames/` | HTTP/2 on its calls | E3, B1 |
| C2 | The loop owns framed sockets | `engine/src/core/`, `node/src/frames/` | C1's task for each connection | C1, L3 |
| P1 | The gap between puts follows the put's time, under a budget | `sequencer/src/pipeline.rs`, `plan/` | the hot gap, the fixed bounds | |

The letters are tracks that share no files, and run side by side once B1 is in. B2 and B3 belong to the owner of L. Loading by shard (`pages/`, `history/src/{fetch,read}/`) and SQL (`crates/sql`, `homes.rs`) run beside them all. L3 is where E and L meet, so one person does it. Look again after E3: if calls and attempts still take over 15 µs, the loop will not mend that.

## Measurements

Builds ran side by side, each pinned to four cores of one 32-core machine, as release builds without link-time optimisation. *Dense* is `fencepost bench --scale 0.06 --nodes 2` on two lanes, and *thin* is `--scale 0.03 --nodes 12 --threads 2`, for 7 s after 8 s of warming. The figure is the nodes' CPU time for a commit, from `schedstat`. The cores were rotated between the dense runs.

**Other work kept the machine's load at 130 to 220.** Nodes waited for a core seven to twelve times as long as they ran, so latencies mean nothing, and in two dense runs every build had sales fail. No answer was wrong. The machine has no instruction counters. Differences under about 5% are noise, so measure these again on a quiet machine.

| µs a commit | dense, three runs | thin, one run |
|---|---|---|
| Before E1 | 154, 164, 160 | 508 |
| E1, the machine | 164, 168, 169 | 540 |
| B1, the buffer | 166, 174, 160 | 515 |

- **E1 cost 2 to 7%**, in every run. A profile gives the edge's own functions 2.6% of the time against 1.7%. Until E2 and L3 it has added a oneshot for each begin, a second table of questions, look-ups of the replica by name and a timer task for each shard, and taken none of the outer layers away.
- **B1 gained nothing that could be measured.** The estimate had been 25 µs for the whole buffer. But on this load, with few small writes in a commit, Postcard and Serde had only 1.7% of the profile and hashing 0.4%. It should count for more in SQL, whose commits have dozens of writes; that is not measured. F1 and C1 build on it.
- **B1 has a cost:** a client or a node that makes a large commit holds its bytes twice while it is sent. C1 should let a draft be packed in place.
- **Where the time is**, after B1, with two threads a node: the kernel 27%, the allocator 10%, Tokio's own functions 8%, copies 5%. No function of ours has 0.6%. So the gain must come from fewer wake-ups, tasks and allocations, which is E2, E3 and L1 to L3.

The move to a machine shifted the simulator's random draws, as any change to the engine does. Four old weaknesses showed that way, each with a note in `bugs/`. Expect more, and budget for them. Seed 2022 still passes only narrowly, so a planted fault can seem caught by it.

### B2 was tried and is not in

It took about 60 lines, and is commit 6dc0b518, which the next one undoes. `Reply::Stamped { question, head, page_count_before }` goes in `wire/src/requests.rs`. `Loans` notes a queued commit's proposer and question (`sequencer/commits.rs`), and `flow.rs` sends the stamp where it would send that commit. `lanes/running.rs` turns this on for links that are not the node's own. `Link` keeps each proposal by its question's number, and `serve.rs` makes the commit from the two.

It passed the simulator's tests, 3,000 fresh seeds and the fault tests. But `peak::power_loss` in `cargo test -p fencepost-sim --test load` failed, beyond its known miss of store reads: on seed 1, the p99 after the fault just missed the bound, both printed as 119 ms. Over seeds 1 to 6 that figure was 92 to 119 ms with the stamp and 98 to 115 without, which suggests chance and does not prove it. Find what that tail waits for before trying again. The gain in bytes and CPU is not measured: the two builds that were compared counted differently.
