# Named consumers in the bucket

## The problem

A consumer of 14,000 volumes moves 60,000 cursors a second at peak, through any node. The bucket is the
only authority, a write costs 12 times a read, and some stores allow one write a second to a key.
Retention must never pass a saved cursor.

## Options

These were reasoned, not built; only the last has numbers of its own.

| option | why not |
|---|---|
| An object for each cursor | 14,000 writes a second for one consumer, and as many reads to resume. |
| Cursors as commits in a hidden volume | Fast saves for free, but that volume's history grows for ever unless it has a retention of its own, and the horizon would depend on the lanes that it governs. |
| An object for each consumer and node | No contention, but loading needs a listing, and a removal cannot be atomic. |
| **One object for each consumer, merged by compare-and-swap** | Chosen. Loading is one GET. A save waits up to a second, which a consumer that saves in the background does not feel. |

Cursors merge by maximum, so a repeated or reordered save is harmless. In the test on virtual time,
14,000 saves through three nodes over 2.8 s take at most six writes, at least a second apart.

The price is that nodes take turns: with more than about seven saving one consumer at once, some saves
get `unavailable` and must be sent again.

## Removal is a write

A delete may land long after it was sent, on a consumer that has been made again. So removal writes an
empty record, which stays. The record counts removals, so that a removal whose answer was lost, and
which is therefore tried again, spares a successor.

## A new cursor against a pass of retention

A pass read the cursors before each of its steps. A cursor saved after the last look was acknowledged
and then passed: the step's put and the manifest's write lie in between, and either can be late without
bound. Two scripts in the simulator hold back one put each, and both lost the cursor's commits.

| option | verdict |
|---|---|
| Look again just before the manifest is written | Narrows the window. Safety would rest on timing. |
| The pass publishes its horizon and reads the cursors again; a save reads the horizon | Safe, but a pass that then gives up leaves a horizon beyond an acknowledged cursor, whose next save is refused. |
| Each save changes an object that the pass must replace | Up to 64 writes for a consumer's first save, with or without a retention. |
| **Announce, read the cursors, make it final by compare-and-swap; a save cancels an announcement in its way** | Built. Nobody waits for a pass that has died, and the final horizon is never beyond an acknowledged cursor. |

The other three were only reasoned about. The object is per shard, since one for the store would take
128 writes a round, a second apart. A pass costs two more writes. A save costs one more read for each
shard in which this node has not yet saved one of its cursors, so a running consumer pays nothing.

A test moves a save across a pass in steps of 7 ms. Exactly one of the two wins each time.

## What went wrong

The first test of racing nodes lost acknowledged saves. The fault was in the in-memory bucket: its
version was the CRC-64 of an object, and a sealed object ends in that same CRC, which makes the CRC of
the whole a constant. Every object had the same version, so every `If-Match` held. No test on that bucket
could have seen a failed compare-and-swap.

The least retention was first one hour, with no way round. The likely slip is `6m` for six months, and
tests need seconds, so the command now refuses less than a day unless it is given `--short`.
