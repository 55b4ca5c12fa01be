# What steered load in 0.6

This survey began as a count of mechanisms, to find [those that could go](fewer-mechanisms.md). It left the manual because it restates the code. Paths start in `crates/`.

These 63 mechanisms decide when work is done, where, or whether it is refused. A row is one rule with a signal of its own. Fixed limits on a request's size are not counted.

| mechanism | watches | does | lives in |
|---|---|---|---|
| **A lane's puts** | | | |
| Group commit | a put's median time; volumes' commits a second | sets the gap between puts, within a budget | `sequencer/src/group_commit.rs` |
| Hedged slots | batches' size and age; a full link | copies batches into later slots, or into empty ones | `sequencer/src/pipeline.rs` |
| Backlog limits | bytes not stored or compacted | rations, then refuses | `sequencer/src/sequencer/commits.rs` |
| **A lane's network** | | | |
| Link credit | receipts | holds back all replies that bring commits, and serves their volumes in turn | `sequencer/src/sequencer/credit.rs` |
| Rationing | links' delay; starts | delays and refuses starts | `sequencer/src/flow/admission.rs` |
| Link pacing | how long starts and packets wait; the number of links | holds replies to share a packet, and spreads bursts | `sequencer/src/flow/shaper.rs` |
| Relays | followers and commits; late relays; a full link | lets followers serve followers | `sequencer/src/relays.rs` |
| **Busy pages** | | | |
| Turns | each writer's wait and run time | queues a page's writers, and gives each node a slice of time for its own | `edge/src/turns.rs`, `sequencer/src/turns.rs` |
| Short lapses | round trip; lost turns | ends a silent node's turn early | the same |
| Kept places | a waiter's deadline; a resend through the bucket | keeps its place in the queue for a moment | the same |
| Peeks | run time; losses; the queue | shows the tip without a turn | `edge/src/attempt.rs` |
| Conflict prediction | pages on which attempts have lately conflicted | starts an attempt on the tip | `engine/src/replicas/predictor.rs` |
| Loans | what a link was granted | sends each commit once | `sequencer/src/loans.rs` |
| Excerpts | whether a node is relayed or behind | grants only its pages' changes | `sequencer/src/excerpts.rs` |
| Previews | a caching client's wait | sends commits before its turn | `engine/src/edge/preview.rs` |
| **Compaction** | | | |
| Awaited flushes | bytes of recent commits sent to misses and feeds | holds large answers back for a flush, and hurries a flush that readers or writers wait for | `sequencer/src/sequencer/locates.rs` |
| Early flushes | bytes and slots to compact | flushes before the usual time | `engine/src/lanes/compactor.rs` |
| Paced segments | bytes that wait; congestion | sends them evenly, one after another | `bucket/src/pacer.rs` |
| Gathered deletes | the garbage's age | deletes it in bulk | `engine/src/lanes/jobs.rs` |
| Retention's pace | the reads that listing the consumers costs | drops history less often | `consumers/src/census.rs` |
| **The planner** | | | |
| Lane count | commits, packets and bytes that are offered | adds and drops lanes | `sequencer/src/plan/count.rs` |
| Spreading | uneven lanes; shared hubs | moves shards or lanes | `sequencer/src/plan/spread.rs` |
| Shunned hubs | a hub's late timers and round trips; a lane that refuses while others accept more | moves its lane, or that lane's shards, away | `sequencer/src/plan/hubs.rs` |
| **Failures** | | | |
| Failure detector | the recent delays of each peer, lane and the bucket; late timers | sets how long each may be silent | `engine/src/transport/detector.rs` |
| Link upkeep | answers; the number of nodes | sends fewer pings | `engine/src/links/upkeep.rs` |
| Back-off | how long a node has asked in vain; how many ask | spaces dials, questions and polls of the bucket | `engine/src/transport/backoff.rs` |
| Stalled lane | the bucket's silence | gives the lane up | `engine/src/lanes/watch.rs` |
| Misplaced lane | most nodes on detours | moves it to them | the same |
| Ailing lane | segments that cannot be written or read | offers the lane to its standby | `engine/src/lanes/segment_errors.rs` |
| **Caches and feeds** | | | |
| Peer cache | the failure detector | asks another writer for pages, and the shard's reader for young segments | `engine/src/readers.rs` |
| Read-ahead | what a volume's misses have cost; writers that queue | has the whole volume loaded | `engine/src/pages/warming.rs` |
| Fetch queue | bytes in flight | orders misses, read-ahead, feeds that are behind, and merges | `history/src/fetch/queue.rs` |
| Cache policy | the use of volumes and pages | makes room in memory and on disk | `engine/src/pages/eviction.rs` |
| Idle replicas | their number and age | drops the longest idle | `engine/src/replicas/mod.rs` |
| Read budgets | reads and merges under way | caps background work, but not live reads or flushes | `history/src/fetch/budget.rs` |
| Reading blocks ahead | a scan of segments | fetches its next blocks | `history/src/fetch/loader.rs` |
| Listing cap | questions about many volumes | allows a few for each shard | `engine/src/reads/listings.rs` |
| Hand-overs | who wrote a consumer last | passes saves to that node | `consumers/src/handover.rs` |
| Order of saves | how lately a node wrote a consumer | delays or hurries its next write | `consumers/src/turn.rs` |
| Feed wake-ups | new commits | wakes feeds in rounds | `engine/src/replicas/mod.rs` |
| The pace | how long the node's tasks wait to run | sets the commits a second of late feeds and their rows, and starts long batches | `engine/src/feeds/pace.rs` |
| Feed credit | what a client has read | pauses one feed of a stream | `node/src/grpc/feeds.rs` |
| Row decoders | whether a commit is new and small | decodes it once for all feeds, and any other on separate threads | `node/src/api/rows/shared.rs` |
| Attached rows | whether a follower has lately asked for rows | decodes them once, where the SQL ran | `node/src/api/rows/attached.rs` |
| Portions | a row feed's unsent commits | limits how many volumes catch up at once | `engine/src/feeds/portions.rs`, `node/src/api/rows/merge.rs` |
| **A node** | | | |
| The loop | the share of its time that it works | leaves connections to the pool | `bucket/src/event_loop.rs` |
| Memory budgets | the bytes that each volume or connection holds | refuses requests, or closes the largest connection | `node/src/bounds/budget.rs` |
| Admission | how long starts wait, and how many | starts a few in each round of tasks; refuses those that have waited 2 s, and new ones past a bound | `node/src/bounds/admission.rs` |
| Slow clients | unsent and unread bytes | closes the slowest | `node/src/bounds/pool.rs` |
| Sole writer | whether a shop's last commit is this node's own; how many are unsaved | runs a sale without a turn, or lets the next sales share one | `sql/src/runner.rs`, `sql/src/runner/seats.rs` |
| SQL threads | whether a run is long or must wait | starts it again on a bounded pool, without its turn if it lacks pages | `sql/src/runner/threads.rs` |
| Likely pages | an interactive transaction in a cold shop | fetches each b-tree's top and last pages before the turn | `sql/src/likely.rs` |
| SQL patience | a transaction's silence; the volume's slowest clients | takes its turn away | `sql/src/patience.rs` |
| Homes | who needs a volume first; its size and commits a second; its home's shortage of CPU | runs its SQL on one node, keeps a second warm, and swaps them | `engine/src/homes.rs` |
| SQL budgets | SQLite's memory and time | ends statements | `sql/src/limits.rs` |
| **Requests to the bucket** | | | |
| Bucket retries | late, failed and throttled requests | sends them again from one budget, or a flush under a new key, and lets abandoned ones run on | `bucket/src/schedule.rs` |
| Connection caps | those in flight, by urgency | lets commits go first | `bucket/src/connections.rs` |
| **Clients and commands** | | | |
| Queue of starts | how long starts wait | bounds each volume's calls in flight; takes the oldest first, and paces a backlog; refuses new ones past a bound | `client/src/starts.rs` |
| Client retries | how a shard's calls have ended | chooses the node, spaces retries, and holds them in an outage | `client/src/retries.rs` |
| Use of the cache | the round trip; steps of reads | caches a volume or not | `client/src/upkeep.rs` |
| Prefetch | time lost in misses; a miss under way; a first long wait for a turn | fetches pages ahead, or pauses that | `client/src/prefetch.rs`, `sqlite/src/tops.rs` |
| The extension's read-ahead | misses that follow one another | fetches a scan's next pages | `sqlite/src/read_ahead/` |
| Index builds | how long a build waits for its turn | rests between its commits | `aside/src/build.rs` |
