# Slow is not dead

## The problem

On 400 machines one full lane had 17 epochs in two minutes, and store reads rose from 300 to over 10,000 a second. In the simulator,
power loss on `tiny` cost a takeover of 3 s and a sale of 9.6 s. Logs and code showed these loops.

| loop | how |
|---|---|
| Dials | A dial was dropped after 320 ms and made again, so a sequencer that was late with dials got more. |
| Detours | After 0.9 s any node rang the inbox, whatever its peers knew. Each mailbox costs both ends 40 reads a second. Some rings won the race against a direct dial, and their nodes then read pages from the bucket. |
| Takeovers | One second of silence in the inbox let any node depose a sequencer. A full one also left by itself after 5 s. |
| The slow failover | The standby did not get its majority, and the lane was taken 2.5 s after the first suspicion, by way of the inbox. Only three witnesses were asked, and nobody stood in for the standby. |
| The long sale | A read that had gone to a dead reader waited 4 s, because the node heard the lane's new sequencer. |
| Upkeep | Each lane sent every node a whole report each second. The status page's sampler made every node fetch the list of members each second. |

## Options

| question | not chosen | chosen |
|---|---|---|
| How long may a peer be silent? | A fixed longer time slows every failover. Phi accrual needs steady heartbeats, which are the packets to be saved. Neither was built. | Four times its longest recent delay, which halves in 4 s. |
| How do nodes learn of a successor? | Dials that the standby holds open need a new state. It already holds them once it has begun to take the lane. | Keep late dials, and ask the watchers. |
| Is a silent sequencer alive? | The manifest is written only every 2-8 s. A walk of the log costs hundreds of reads. | Find the log's end by doubling and halving, and see whether that slot appears. |
| Always look at the log first? | It adds a second to each failover, and a sequencer that is cut off still writes for its own clients. | Only if the sequencer was full or slow, or the judge is the inbox. |
| Who reads young segments for all? | Edges may be far away. Sequencers' links are the scarce ones. | Idle hubs if there are eight, or else all hubs. |

Removed: a link's slack, its tolerance, the list of silent siblings, the growing patience of dials, the mandate, the sequencer as a stand-in reader, the
list of members on demand, a full sequencer's limit of 5 s, and both switches at 64 nodes. Added: the detector, deputies, the hesitation before a
takeover, the look at the log, riders for upkeep, a back-off for mailboxes, and a fresh start for a search when the network comes back.

## Figures

All are from the simulator, with one run for each seed. The planner and the relays changed in the same hour, so only the first two columns of a
row differ in nothing else.

| `peak` | before | detector and upkeep alone | with the new search |
|---|---|---|---|
| `power-loss --layout large --scale 0.02 --min-lanes 16`: frames in the run | 928,000 | 784,000 | |
| the same: longest sale, ms; reads a second, usually 155 | 1,151; 183 | 1,234; 202 | 1,255-1,306; 190-195 |
| `power-loss` on `tiny`: longest sale, ms | 9,641 | | 1,644-1,786 in five seeds |
| the same: reads a second, usually 10 | 285 | | 53-59 |
| `cut-off` on `tiny`: longest sale; reads | 4,598; 151 | | 1,663-1,810; 56 |
| `steady --scale 0.01 --hub-mb-s 0.1`: epochs, in six seeds | 13-17 | | 5-10 |

On `tiny` the reads still miss five times the usual. About 440 of the 650 come in the second in which the successor reads the log, and one lane usually makes
only 9 a second. With hubs of 0.1 MB/s, lanes still change hands, as puts fail there.

On 400 real machines, 3 hubs and 18 edge machines were cut off for 12 s. That build lacked the heirs' look at the log, the mailboxes' back-off and
last letter, and the fresh start. The one lane that failed was taken in about 2.5 s, by a standby that ran a lane already, and the planner
moved it again 2 s later. After the cut healed there were 149 rings and 490 relayed links, and 4,300-7,000 reads a second for 7 s: dials waited for TCP's next try while the bucket
already answered, and sequencers polled the dead mailboxes. Those three changes, and standbys on idle nodes first, answer that run.

## What went wrong

- I let any arrival teach the detector. With one direction cut, the lane's reports then raised its patience to 4 s, and a read timed out. Only answers count now.
- With fewer pings and the old search, hubs of 0.1 MB/s never let their subscribers catch up in two of three seeds. They did once a full sequencer
  kept its lane and reports were cut down.
- I took six deaf watchers for proof. On a link that loses half its bytes, they deposed a working sequencer in four of six seeds. With the look at the log it is still two of six.
- A deposed sequencer that was cut off waited for heirs that it could not reach. A test on real processes found that.
- What sent 35,000 packets a second to one machine of the store was not found. Manifest polls and inbox races are now rarer, but that is no proof.

## Waits for dead peers, and nodes that are late themselves

When a tenth of 400 nodes failed, healthy ones waited for up to 11.5 s, and the bucket was read 36 times as often as usual. At twice the peak, edges that were short of CPU took detours to sequencers that were sound.

| change | |
|---|---|
| A relay that falls silent with a backlog is left as soon as any other (34515b5e) | It had 5 s. |
| A peer that owes an answer is pinged, and the call ends when it is silent (99477f7c) | A dead reader of a shard is passed over. |
| A search starts again when any watcher is back, and new nodes use the readers at once (99477f7c) | Fewer detours and reads after an outage. |
| A node's own lateness counts as a delay of every peer (ef46c911) | It replaces the two fixed waits for a silent link. |

What each gained by itself was not recorded. Together, on 400 real nodes, a loss of power cost a longest wait of 0.9 s where it had cost 10.7, though that earlier loss was spread over 8 s.
The cut did not improve much: 11.2 s, and 23 times the reads. Twice the peak was not run again.

## When the standby is cut off too

On 400 real nodes a few sales on healthy nodes waited for up to 11.2 s. The simulator's `cut-off` did not show that, so `partition` was added: a standby is among the nodes that are cut off,
and their clients move to other nodes after 3 s, as real ones do. **All that follows was shown only in the simulator**, with one run for each seed. A seed cuts off other nodes in each build.
No run waited for 11 s, so the cause on the real machines is still inferred.

| wait | why | now |
|---|---|---|
| Up to 3 s after a deputy has taken the lane | A node dialled only the standby. On 400 nodes it asks each watcher once in 3 s. | It dials all three heirs. |
| Up to 12 s by the code, if it reaches no watcher | Only the bucket was left, and a crowd spreads those reads over 0.9 to 12.2 s. This fits the real run best. | It also asks one other lane's sequencer, twice a second. |
| 5.2 s, on 100 nodes with hubs of 30 MB/s | The deputy ran a lane already. With two its link was full, until the planner moved one. | Deputies are idle hubs first. |
| 0.4 s or more in a takeover; read from the code | The successor asked the shards' readers, which may be cut off too. | It reads the bucket itself. |

| `partition --layout large --min-lanes 20`: the longest sale on a healthy node, ms | before | after |
|---|---|---|
| `--scale 0.04`; after has the first two changes | 2,745; 2,485; 2,551; 2,604; 2,848 | 1,384; 1,418; 1,569 |
| `--scale 0.04`, with all four | | 1,376; 1,696; 1,427 |
| `--scale 0.2`; after also has the fourth, and the rule for lone reads below | 2,600; 3,216 | 1,416 |

In the scripted tests, 400 nodes find a deputy in 1.7 s where they needed 3.9. With no watcher, they find the successor 1.3 s after its takeover where they needed 2.6.
What each change gains by itself was not measured.

**The target is still missed with thin hubs**: `partition --layout small --min-lanes 8 --hub-mb-s 30 --scale 0.15 --warmup 45` had a sale of 4.8 s with all four changes and the rule for lone reads, though idle hubs took both lanes within 1.2 s.
That sale was not traced. Contended volumes' p99 was 1.0 to 1.8 s for the 4 s after the clients moved, so a node may hold a turn while it fetches cold pages.
Another run on 100 nodes, without the third change, still had a sale of 7.4 s: a lane was taken only after 3.5 s, by a hub that had one, while nodes rang its inbox.
Probably too few watchers were left for a majority. With only two of twelve hubs left, a takeover took 9 to 11 s.

One more suspect was not reproduced. A live read waits 4 s at each of its steps for a shard's reader that answers pings, and at the whole peak a reader has gigabytes of chunks to fetch.

### What reads the bucket

The peak comes when the clients of the lost nodes arrive at others, where their volumes are cold. At `--scale 0.2` that second had 950 and 1,100 reads of segments, and five times that is what the real run had.

- About half are passes that warm hot volumes. A pass reads the bucket by itself, past the siblings and the shard's reader.
- A third are lone reads of small volumes. No sibling had them, as both of their nodes were cut off, or as a new sequencer knows no writers yet.
- The rest are the readers' chunks. A takeover or a hand-over adds 200 to 500 reads of slots.

I took all reads by edges for lone ones, and let a reader fetch chunks as soon as two shards miss within a second, in place of after 128 misses (b2a15c6). That second then had 730 reads,
506 of them in hot volumes' shards. The mean over the cut stayed at 344 a second, and readers fetch more bytes, so it was removed again. **The reads are not cut.** The next thing to try is a pass that copies from siblings.
The real run's second peak, at the healing, did not appear in the simulator, which delivers no request to the bucket late.

## One rule for peers, lanes and the bucket

The hesitation before a takeover and the probe of the bucket each had four constants. Both now use the detector's: four times the longest recent delay, which halves in 4 s.

- For the bucket, the delay is a probe's time. That gives the old rule's limit for a slow store, and its grace after an outage.
- For a lane, it is the silence before a new epoch. Four freezes 3 s apart show whether the wait grows. With twice the last patience, sales paused for 1.0, 1.1, 1.2 and 1.2 s, as it faded as fast as it grew.
  With four times that, they paused for 1.1, 1.5, 2.2 and 2.7 s, and no further, since a peer's delay counts as 1 s at most. So a lane's delay has no such bound, and only its patience has.
- While most peers are slow, an heir waits half of the longest patience and then looks at the log. The look alone deposed four sequencers that paused together for 2.5 s.
  A sequencer that has lost the bucket no longer waits for slow peers.

A second failure just after a takeover now costs up to 1.2 s more, which fades in 8 s. It was 0.25 s for 30 s.

Searches and mailboxes share one back-off. A tunnel that has overtaken a silent link is used at once, unless the lane rations: a node that can open one is not merely late.

Two merges were not made. The pace of pings is a cost in packets, and no judgement of a peer. And a stalled lane must leave, as it can put no fence,
while an ailing one must only offer itself, or a fault of all segments would send it round the cluster.
