# The log on two of three buckets

## The problem

A commit's p99 is one put: 81 ms on a bucket that takes 20 to 80, and about 155 with Amazon S3's times. A slow spell of that bucket passes straight through, for a p99 of 269 ms.
Only a faster put helps. But the fast buckets that exist lie in one zone each, and are lost with it. So each slot goes to three *log buckets*, and a commit is acknowledged once two hold it.

`crates/log/src/lib.rs` explains the protocol. This entry has what went wrong on the way, and the choices that remain open.

The default stays one bucket. [The manual](../docs/log-buckets.md) says how to use three. Nothing here has run on S3 Express.

## What the models found

The first design was argued and not checked. Its core held: fences only stop a sequencer, and the manifest records where its epoch ends. These are the counter-examples, each from dropping one rule.
A, B and C are the buckets, S is the old sequencer, and T its successor. `cargo test -p fencepost-model -- --nocapture majority layouts` prints them step by step.

### Rules of the first design

| without this rule | what happens |
|---|---|
| Two buckets acknowledge | A holds a batch, S acknowledges it, and A is lost. |
| Two buckets end an epoch | A and B hold a batch. T hears only C, which it has fenced, and drops it. |
| T copies what it cannot show to be on two | T keeps a batch that only A holds, and serves it. Then A is lost. |
| The manifest records the end | T finds batch 0 shut out in B and C. A later walk hears A, which holds it, and keeps it. |
| The floor confirms a walk | A reader finds a batch missing in two buckets, as collection has deleted it, and takes that for the end. |
| A reader counts only what two hold | A backup takes a batch from A, and T then drops it. |
| The last fences stay in every bucket | Collection leaves them in only one. S wakes, and stores its batch in the other two. |
| A probe needs two buckets | T has fenced A and B. S finds its next slot free in C, and renews its lease. |

### Rules that it lacked

| without this rule | what happens |
|---|---|
| A reader stops only where two buckets lack a batch | A and C hold an acknowledged batch, and C is away. The reader sees it only in A, does not count it, and ends there. `erase` would then keep too early a state. |
| A claim that moves to a newer manifest compares the layout | T fences the main bucket, to move to log buckets. A rival sees no claim yet, and fences T's epoch *in the main bucket*. T claims, and sells. The rival's claim loses, moves on to T's manifest, and wins, as 0.6's would. Nothing has stopped T. |
| Readers check identities too | A and B hold a batch, and A is wiped. A and C then both lack it. |
| An identity never returns | The put of A's identity lands once more after the wipe. So an identity includes the date that the bucket gave its object. |
| S checks identities outside its lease | T fences A and B, and claims. A is wiped. S wakes, and stores its batch in A and C. |
| T confirms identities before it claims | The same within S's lease, with the wipe between T's fences and its claim. |
| T waits the lease out first | The same, with the wipe just after T's look. |

The first of these means that a reader can be stuck. With a batch in one bucket, missing in another and the third away, nobody but a successor can decide. The reader tries for four seconds, and then says so.
A running sequencer's next put settles it sooner.

### Sizes

| model | states | in CI |
|---|---|---|
| Two overlapping slots | 410,617 | yes |
| One batch, with collection | 10,533 | yes |
| One batch, leases and two wipes | 263,358 | yes |
| Three epochs, each in any of three places | 1,293 | yes |
| Two overlapping slots, with collection | 7,330,210 | `--ignored` |
| Two batches, leases and one wipe | 20,005,751 | `--ignored` |

CI's part takes about 20 s of one core. Buckets are kept sorted, since their order means nothing. Two batches with two wipes did not end in two minutes.
No model has overlap and wipes together. A hand-over on log buckets is only argued: its sequencer starts no slot after its own fence, so the epoch lacks no batch that it could acknowledge.

## The window after a wipe

A wiped bucket takes any create. If T could not reach C, then S can get a majority from the wiped A and from C. T can do nothing about that, so S must look at A's identity *after* its put, or rely on time.

| option | window | cost |
|---|---|---|
| Look after every put | None. | Twice the time for each commit, and a read for each put. |
| The same, unless all three buckets have answered | None. | Twice the time whenever one bucket is slow or away, which is what the feature is for. |
| Count a bucket while its identity was seen lately | A wipe just after that look, as when somebody empties a running bucket. | None. |
| **Look only outside the lease. T waits the lease out, and looks again before it claims.** | Only for a machine that is paused with its clock. | After a crash, the claim follows the wait, where it used to overlap it. |

The last was chosen. What is left is an assumption: **no machine is paused with its clock through both a takeover and a wipe, while the third bucket has no fence.** The model shows the loss without it (`ClockRunsThroughAWipe`).
To narrow it further, T fences the third bucket during its wait, and again when it collects the epoch.

A wrong guess was that S must notice a wipe quickly to be safe. It need not: T refuses the wiped bucket, so it hears both others, and one of them holds whatever S acknowledged. S looks once a second only to get its slack back.

A bucket that loses some objects and keeps its identity is outside the assumptions, and so is one that is put back with its dates.

## Smaller choices

- **A slot counts once two buckets hold that slot.** The model also allows a batch to count that A holds in one slot and B in the next. That would hedge a little better on slow buckets, but the sequencer would have to know of buckets. As it is, `crates/sequencer` has not changed.
- **One bucket still ends its epochs by fences,** in format 6 too. Its end is unique, old data needs that code anyway, and a cluster has nodes of both formats for some seconds after `upgrade --finish`.
- **Copies have keys of their own,** under `kept/`. A rival's stray fence can lie under a slot's own key in the main bucket.
- **A successor first tries to put a lone slot on the log buckets again.** In a hand-over the last slot is often still on its way, and a copy would cost a put to the slow bucket.
- **A lane without shards moves to the main bucket.** Otherwise two replacements, months apart, would leave it damaged. The simulator found the first form of this: `verify` could not decide on an empty batch of such a lane, which no node would ever take.
- **Endpoints are not stored.** A manifest names a URL, and each process has a file with the endpoint and keys for it. So no write to a bucket can make a node send its keys elsewhere.
- **A copy of the main bucket is told by a date,** that of `log-owner`, or else by its address. The cluster's id would not do, since a copy and a recovery both have it.
- **A node without `--log-access` never reads the setting,** so the default makes not one request more for a lane. The first draft had every lane read it every two seconds.
- **A change of buckets is a hand-over** to the lane's standby. A lone node leaves the lane and takes it again, which pauses it for about a second.

## A quiet lane's budget

A quiet lane doubled its gap between puts, even where that gap was the operator's least. So on a fast bucket it used half of its budget. Quietness now lengthens only the gap that follows from the put's time.
Nothing changes on a bucket that takes 14 ms or more. On a faster one, a lane under steady load makes up to twice the puts.

## The cost to one bucket

The first draft waited for its majority with a `FuturesUnordered`, which wakes its task once more after each poll. That showed as a changed schedule in the simulator.
Without it, five of eight seeds send the same requests at the same times as before, and the first differences in the other three are the times of slots' puts. A manifest of format 6 is one byte longer.

## First figures

These are **single runs of a debug build on a busy machine,** at a hundredth of the peak on one lane: `fencepost bench --scale 0.01 --nodes 3 --seconds 15`. No sale failed, and no answer was wrong.
They show that the design works, and are no measurement of its targets.

| further options | p50, ms | p99, ms | writes a second | a lane's writes, $ a month |
|---|---|---|---|---|
| none | 55 | 88 | 83 | 1,100 |
| `--spells` | 56 | 258 | 85 | 1,100 |
| `--log-buckets 3 --spells` | 58 | 87 | 234 | 3,000 |
| `--log-buckets 3 --log-latency 3-8` | 9.7 | 15.8 | 1,082 | 3,200 |

The prices are from memory: $5 for a million writes, and $1.13 on S3 Express, without its charge for bytes.

`--scenario lose-log` on the fast buckets had a p99 of 14.4 ms as usual, and 15.2 to 15.8 while one was frozen, slow, killed or back but empty. The wiped one's return paused the lane for 83 ms. That run was before the change to a quiet lane's budget.

**The roofline** on buckets of 3 to 8 ms is a p99 of about 9.5 ms. The second of three answers has a p99 of 7.7 ms, and a commit first waits up to 2 ms for its slot. With one bucket away, it is 0.3 ms more.

## After the check

[An independent check](check-of-log-buckets.md) broke no rule of the protocol, but found losses in what an operator does around it. Each has a file in [bugs/](bugs/README.md). Most had one cause: a location was taken for a bucket.

**An exact copy of the main bucket** is like the original in every byte and date. If its node starts first, it cannot be told from an original that has moved.

| option | why not, or what it costs |
|---|---|
| A token that nodes write to both the main bucket and the log buckets | Whichever starts first wins, and that may be the copy. |
| The file of keys names its main bucket | It is copied with the rest, and edited to match. |
| One stored endpoint | Nodes reach a bucket through different gateways and proxies. |
| **A stored set of addresses. A new one needs a running node's answer through it, or the operator's word** | Up to 5 s, once for each address. A copy at the same address remains an assumption. |

The same set tells a wiped log bucket from a wrong endpoint. Addresses are only compared, so still no write to a bucket can send a node's keys elsewhere.

**A former bucket** used to be emptied and forgotten by the command. That code is gone. No listing can show that no put is still on its way, so the nodes' usual sweep goes on there until the operator says that the bucket is destroyed.

**With only the main bucket down,** this entry said that commits go on until too much waits for compaction. That was wrong. A node without tokens serves for 8 s after it last saw that none has been issued.
A first guess was that a cluster with tokens would go on. It stops too, as it cannot hear of revocations. To go on, both facts would have to be kept on the log buckets as well, and `fencepost token` would need their keys and a majority.
That is a change to access control which nobody has modelled. The refusal costs only time, so it stays, and promise 5 says so.

**A frozen bucket** got every put, each for 2 s, with a new connection for each one that was given up. Leaving it out altogether would stall commits if another failed just after its return.
So a bucket that owes 32 answers gets a put only if the other two have not stored it in their usual time.

**The check's change to its own harness** has had a second reader. Noting the main bucket's outage excuses only a sink's start, as the usual faults do, and the new session changes no check.
The wait for the lanes covered the command's early return, which is fixed. With that wait taken out again, the same seed with SQL passed all 78 checks. The record on MinIO with only wipes, which had been left unjudged, passed all 31.

## The targets

Three runs of a release build on 32 cores of an AMD EPYC, which the eight nodes share with the stores and the clients. The main bucket takes 20 to 80 ms, and fast log buckets 3 to 8. The timed parts are 15 to 40 s.
**The host was not quiet in the last two runs:** the cores waited 560 and 410 s for it, against 38 s in the first. No sale failed in any row that ended, and no answer was wrong.

| case | target | p99, ms | roofline | writes a second | $ a month |
|---|---|---|---|---|---|
| Half of the peak | 15 | **18.8**, 14.1, 14.0 | 9.5 | 8,400-11,000 | 25,000-32,000 |
| The peak | 20 | **40, 35, 635** | 9.5 | 10,300-10,900 | 30,000-32,000 |
| The peak on one bucket | | 88, 165, 290 | 81 | 1,120-1,170 | 15,000 |
| `lose-log` at the peak | 25 in each phase | First run: 23.6, **29.1, 104, 25.3, 83** | 9.8 | | |
| Three buckets of 20 to 80 ms, with spells on one, at half of the peak | 82 | **85.4**, in the one run that reached it | about 80 | 1,990 | 26,000 |

The bill is for writes alone, at $1.13 a million on fast buckets and $5 on others. The nodes' CPU at the peak was 1.31, 1.27 and 1.16 times that on one bucket, for a target of 1.4.

- **The peak is short of cores.** A put's p99 stays at 10 ms, but the machine is 70 to 75% busy, against 45 to 50% at half of the peak. The median rises from 10 to 15 ms, and the clients start 2 to 3 ms late at p99.
  Sales without a rival have a p99 of 28 to 31 ms. The rest is hot volumes, whose turns fall behind when the host takes cores away. They do so on one bucket too. It has not been run on separate machines, or with a lower `--lane-puts`.
- **A wiped bucket's return** costs each lane one hand-over, whose claim is a put to the main bucket. So each lane pauses for 20 to 80 ms and more, and with eight lanes in 8 s that is over 1% of the commits. Only a claim that is stored before the old epoch ends would avoid it.
- **The slow phase** had one second at 149 ms, and the others at 24 to 27. It begins just as the frozen bucket is woken, so two are likely slow for that moment.
- `lose-log` in the third run had hot volumes seconds behind from its start, for a p99 of 3.5 to 5.4 s. **In the second run it ended with an error, whose message was not kept.** It may have been a sale without an answer on the starved host, but a failed audit ends in the same way. It did not come back in the four runs below, whose hosts were far less starved, so it is still unexplained.
- **With spells,** a commit waits for its slot, and then for the slower of the two other buckets. That answer alone has a p99 of 79.7 ms. Counting a batch that two buckets hold in different slots is what would gain, and the model allows it.

`lose-log` then ran four more times at the peak, on 84cb5973. No sale failed, and every audit was clean. The target is a p99 of 25 ms in each phase.

| CPU that the host withheld, % | usual | frozen | slow | killed | wiped |
|---|---|---|---|---|---|
| 4.5 | 38 | 30 | 122 | 37 | 101 |
| 0.8 | 25 | 26 | 105 | 27 | 53 |
| 1.2 | 26 | 27 | 93 | 26 | 79 |
| 0.1 | 20 | 22 | 121 | 22 | 65 |

**One hot shop** was measured only on eight cores of a busy machine, three times for 6 to 8 s. The audits found nothing wrong.

| case | target | a second |
|---|---|---|
| Style B, deferred, on sorted baskets, from 40 tills | 300 | **256, 280,** 310. About 10 sales of each run fail with `SQLITE_BUSY`. |
| Plain `sqlite3`, from 8 tills on three nodes | 90 | **58, 57, 60** |

The commands are `node benches/transactions/main.js --log 3-8 --mode concurrent --deferred B` and `benches/hot_shop.py --no-http --no-opt-in --tills 8 --rate 100`, with the stores' files in memory. With those on the busy disk, B made 112 to 203.
B's sales spend 91 to 109 ms of 129 to 153 waiting for locks. The best seller is in a seventh of the baskets, so with a commit of 10 ms the roofline is 690. Plain `sqlite3` takes 17 ms for each turn, where the commit accounts for about 10. The rest has not been traced.

## Open

- The misses above, and the error of `lose-log`.
- No model has overlap and wipes together, and a hand-over on log buckets is only argued.
- `dev --dir` on a folder that had log buckets needs `--log-buckets` again.
