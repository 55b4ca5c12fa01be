# The log on two of three buckets

## The problem

A commit's p99 is one put: 81 ms on a bucket that takes 20 to 80, and about 155 with Amazon S3's times. A slow spell of that bucket passes straight through, for a p99 of 269 ms.
Only a faster put helps. But the fast buckets that exist lie in one zone each, and are lost with it. So each slot goes to three *log buckets*, and a commit is acknowledged once two hold it.

`crates/log/src/lib.rs` explains the protocol. This entry has what went wrong on the way, and the choices that remain open.

**It is off by default, and hidden from the help and the manual, until it has had an independent check.** Nothing here has run on S3 Express.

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
- **A copy of the main bucket is told by a date,** that of `log-owner`. The cluster's id would not do, since a copy and a recovery both have it.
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

## Using it

```sh
export FENCEPOST_LOG_ACCESS=/etc/fencepost/log-access.json   # on every node, before it starts
fencepost log-buckets s3://log-a/prod s3://log-b/prod s3://log-c/prod
fencepost log-buckets          # shows each one's health
fencepost log-buckets --main   # goes back
```

The file is a JSON object with an entry for each URL, which has that bucket's `AWS_` variables. Nodes read it again for a bucket that they have not opened yet.

- **To replace a bucket,** name the other two again. If the old one is gone for good, add `--lost URL`. Until then `erase` fails, and names it.
- **If two are lost,** their lanes are `damaged`. Stop all nodes, and run `fencepost log-buckets --salvage`. It keeps what follows on in the buckets that are left, so saved commits may be missing.
- **A copy of the main bucket** is refused by nodes and commands until it has had `--salvage`. A recovery from a backup needs nothing.
- **With only the main bucket down,** commits go on until too much waits for compaction, but no lane can be taken.

## Open

- The targets, at half and all of the peak and for a hot shop, on a release build. Nothing has run on MinIO.
- The status and the metrics do not show log buckets, and count only the main bucket's requests.
- A running lane probes only the main bucket for conditions that are ignored, and so does a standby before it takes a lane. Log buckets have their trial when they are set.
- Each put still goes to a bucket that is frozen or down. That costs connections, and has not been measured at the peak.
- Nothing warns that a log bucket has been away for long. A wiped one is logged.
- All lanes change hands at the same moment after a change of the setting.
- No test on real processes replaces one bucket, erases, or starts on a copy. The simulator does the first two, and a test of the crate tells a copy.
- The manual needs the assumption about clocks, and the new words for promise 5.

## On a release build

`fencepost bench --scale 0.5 --warmup 15 --seconds 10 --log-buckets 3 --log-latency 3-8`, on 32 quiet cores of an AMD EPYC, made 30,000 commits a second in three runs.
Their p50 was 10.7, 10.5 and 10.4 ms, and their p99 24.2, 14.8 and 14.6 ms. No sale failed, and no answer was wrong. The first run's p99 has not been traced.
