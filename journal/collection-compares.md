# Collection compares, and erasing has a command

Collection used to run after certain events, from lists in memory. Eight independent tests, by models, each found an event that it missed, and an erased customer stayed in the bucket. Now a shard's owner lists its folder from time to time, and deletes what nothing names. `model/src/strays.rs` and `pins.rs` came first, and each of their ten rules has a counterexample.

## What makes a delete safe

Time only decides when to give up. Each kind of object has a fence that holds however long a node was paused, and whatever its release.

| object | fence |
|---|---|
| Of an earlier tenure | The takeover or the move, as before. |
| A segment of this tenure | Every flush and merge that ran when it was listed has ended, and its manifest is stored. |
| An upload of this tenure | The sequencer answers its commit as it does one of an earlier tenure. Release 0.5 knows that answer. |
| A slot | The stored floor. |
| The pin of a fork that was never made | Another commit at the fork's LSN: a deletion. |

For the pin, a ticket for one tenure, or a check by the child's sequencer, would have left no trace. But the first needs a new edge and the second a new sequencer, so either leaves a hole beside 0.5. The deletion shows in feeds, and a later fork over HTTP needs it as its `base`. So it is made only if that pin alone keeps a state that has expired.

## Why a command

The manual's steps could not be mended. A prefix covers other shops and has only one period, and `expired` says nothing of pins or leftovers. `fencepost erase` records one state of one volume in the retention's object. A pass treats that as the period 0 with a cursor, so it needs no new rule for races. The command then only reads, until it finds no holder.

Raising `expiry/NN` would have needed no new field. But a backup copies that object at another moment than the shards, and a recovered cluster would then have dropped history unasked. The record has the state's checksum for the same reason.

A wait before the drop would only have made [a sale in doubt](bugs/erasing-costs-others.md) rarer, so the pass keeps receipts.

## Cost

One listing for each shard in ten minutes, more after passes and takeovers, and one of `lanes/` in 30 s. That is about 12,000 listings a day for an idle cluster. A shard with pins is no longer rewritten in each period.

## Left

- While a node of 0.5 is linked, its lane gives up on no upload of the running tenure, as that node sends no notices. `erase` names the object.
- An upload whose node cannot reach the sequencer for 30 s may be given up. Its commit then gets `unavailable`.
- A put can land after `erase` has succeeded. The next sweep deletes it.
- The pin of a failed fork stays while it keeps nothing.
