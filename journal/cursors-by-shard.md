# Cursors by shard

## The problem

A consumer was [one object](consumers.md), which each save wrote whole, so it was refused past 100,000 volumes. A million cursors with their checksums are about 25 MB, and a busy chain saves once a second.

That one object also decides more than cursors. One swap starts a consumer at the heads, fixes its workers' snapshots, saves a worker's last cursors as it frees their shards, or removes everything.

## Options

Only the last was built.

| option | verdict |
|---|---|
| An object for each shard, merged by compare-and-swap | A thousand moved cursors touch all 64 shards, so a save still writes everything, now in 64 puts. Starting at the heads and fixing snapshots are no longer atomic. |
| The record keeps what has moved, and hands it to such objects now and then | Few bytes, and nothing to delete. But a snapshot can be taken back, which a merge by maximum cannot express, and a start must first put a million cursors into the record. |
| A log of saves, with merges | The fewest bytes, but a reader needs many objects, and somebody must merge. |
| **The record keeps what has moved, and names one object for each shard that is never changed** | Chosen. One swap still decides everything, and an object that was read once never needs reading again. The price is that old ones must be deleted. |

Such an object is a *spill*. When the record has over 16,384 cursors, the save that writes it spills its fullest shards first.
With `m` cursors moving each second among `n`, a record of `r` costs `r + m n / 2r` cursors a second. For a thousand among a million, that is least near 22,000.

The rare changes, a skip and the fixing of snapshots, take the spills concerned back into the record, and run the old code on it. So their rules are written once.

## Deleting without a clock

A spill's key has the *edition* of the one record that can be the first to name it. Whoever has seen a record of that edition or a later one, which does not name the spill, may delete it at any later time.
A reader that misses a spill reads the record again. It is damage only if the record still names it. A backup does the same, and keeps what it has fetched, so it gets ahead of a consumer that replaces two shards a second.

Retention is as before: a save is in the bucket, in the record or in a spill that the record names, before it reads the announcement. A pass now unpacks only its own shard's cursors.

## What is on, and how to turn on the rest

Spills have since passed [their independent check](check-of-cursors-and-feeds.md). Still a record spills only once it has more than 100,000 cursors, which was refused before, and only in stored format 6. Any other consumer has the same requests and answers as before, and two more bytes in its record.

- To turn them on for all, set `UNSPILLED_MAX` in `consumers/src/spills.rs` to `RECENT_MAX`. Nothing needs converting, since the next save spills.
- To try them on a few volumes, give the nodes the hidden option `--many-volumes N`. It also turns on [quiet volumes](quiet-volumes.md).

Clients follow the same line. Up to 100,000 volumes they send what they always sent. Past that, the Rust client, `follow` and the sink send only what has moved, in several requests if need be.

## Tests

- The model `spills` has two savers, a sweep and a reader, with requests that land at any time. It has 18,622 states, and a counterexample without each of its six rules.
- `consumers/tests/spills.rs` runs the real code on a bucket with late and unanswered puts. It also does 2,400 random things to a consumer with spills and to one without, and compares every answer.
- Four planted faults in that code each fail those tests.
- The simulator's auditor spills in two thirds of the seeds that have a retention.
- A backup is stopped at each of its first requests while the spills are replaced, and then recovered.

A wrong guess: the simulator's first failure did not replay. The written format belongs to the process, so a seed's first save spilled only if another seed had run before it. The simulator now sets the format first.
