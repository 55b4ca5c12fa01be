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

## Six thousand consumers

Release 0.1 read every consumer for each list, 32 at a time, and so could not list 6,000 within a request's 10 s. With a retention,
each shard's pass read them all again.

| option | verdict |
|---|---|
| More reads at once | A node has 128 connections to the store, and leases depend on some being free. It does nothing for retention. |
| Many consumers in one object | A list would be 64 reads, but all their saves would queue for one write a second. |
| An index of the lowest cursors | It is a second truth that a save must change atomically with the first. |
| **Remember each object with its entity tag, and read only those whose tag in the listing has changed** | Built (7af1e2f). No two writes are alike, so an equal tag is an equal object. |

With 6,000 idle consumers, a store of 20-80 ms and a debug build on a busy machine, a node's first list took 5.4 s and the next 0.3 s. Under
a retention of 1 s and 200 writers, two nodes made 14 reads a second. The first try ran 256 reads at once, as whole-object reads. The cap on connections made that
no faster than 112, and put them in the same queue as the reads that renew leases. They are now background reads, 64 at a time. So a
first list of more than about 11,000 consumers misses its 10 s, and the next goes on from what that one read.

Tags save nothing when every consumer moves. So each list earns a rest of 2 ms for each read, and retention does not look while it is owed more than a second. It
merges without dropping anything meanwhile. Waiting would have held up merges that have nothing to do with retention. In the simulator, with
3,000 consumers that each move every 4 s, that alone took retention from 590 reads a second to 400. Its periodic looks, every 10 s there, are not held back.

## Workers

| option | verdict |
|---|---|
| Feeds with one name share by default | Breaks programs of 0.1 that run two, each of which expects every commit. |
| The node holds the lease while the feed's stream is open | No new call, but a frozen worker on quiet volumes keeps its share. |
| An object for each worker, and shares by hashing | No contention, but nothing says when the old owner has saved and stopped, so each change repeats commits. |
| **Leases on shards in the consumer's object, renewed by the worker's saves** | Built. One write saves the last cursors and frees the shards, so an orderly change repeats nothing. |

The unit is the shard, so a share is 64 bits whatever the number of volumes, and a new volume has an owner before it exists. Leases use the time of day. That is
safe because they decide only who does the work: every owner starts from the saved cursors. The price is the object's limit of one write a second.

A worker must report the share that it was last given as well as the one that it follows. It may take the former up while the heartbeat is on its way.

## Starting at the head

`from_head` with a consumer already meant "from 0" in 0.1, so the option has a new name. The node saves the heads before it delivers anything. A consumer that starts
when no volume exists has no cursor to save, and would be new again at its next start, skipping all that came between. So the record has a flag for that.

## What went wrong

The first test of racing nodes lost acknowledged saves. The fault was in the in-memory bucket: its
version was the CRC-64 of an object, and a sealed object ends in that same CRC, which makes the CRC of
the whole a constant. Every object had the same version, so every `If-Match` held. No test on that bucket
could have seen a failed compare-and-swap.

The least retention was first one hour, with no way round. The likely slip is `6m` for six months, and
tests need seconds, so the command now refuses less than a day unless it is given `--short`.
