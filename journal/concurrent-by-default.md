# Concurrent transactions beside other writers, and by default

## The problem

[Concurrent transactions](concurrent-transactions.md) keep their locks and their order in one node's memory. Any other writer ignores them: a serial transaction, a migration, the extension, or a second node.
No answer was wrong for that, but sales failed. [A check](check-of-concurrent-sql.md) saw 10% to 88% of them fail in a small shop whose tills used three nodes, where 0.6 fails none. So they could not be the default.

## A reservation

The node *reserves* the volume at its sequencer. That keeps all other writers waiting, as a turn on all pages does. The node's own commits take turns inside it, which pass the queue.

| option | why not |
|---|---|
| Hold one ordinary turn, and seat each commit in it | A turn keeps all its commits in memory, on the node and in the sequencer, and its durable LSN never moves. Exchanging it for a new one needs a new message anyway, or another writer gets in between. |
| Have the sequencer tell the node when somebody waits | The node must renew its reservation anyway, so the answer to that says it. At one question in 20 ms, another writer waits 10 ms longer on average. |
| Ids 64 apart, as the prototype tried | The extension would still ignore locks and times. |
| Send all SQL to one home, however small the shop | That is done too, once a node reserves. But it does nothing for the extension, or while a home moves. |

Safety still rests on the replay alone. A reservation that lapses, or is lost with its sequencer, counts as wanted, and those under it finish at their own risk.

`Admission`, in `crates/concurrency`, has the rules:

- **A transaction is admitted before its first lock or place,** and no sooner. So a reader or a lone `BEGIN IMMEDIATE` keeps nobody waiting.
- **When another writer waits,** the node admits no more. It releases the volume once each admitted transaction has sent its commit, ended or fallen silent. It then queues again, and admits all who came meanwhile, even if somebody waits again. So each side gets one go in each round.
- **A new reservation opens only when the tip under it is saved,** and a transaction on an older snapshot moves on. Otherwise it would draw an id that the other writer has just used.
- **One that was admitted before gets in even while the node hands over.** It may hold a lock that the others wait for, and they are what it would wait for.
- **Batches join while an interactive transaction is there.** As other writers they would cause one handover after another. Alone they keep no reservation alive, and run as before.
- **A change of the schema steps out,** and waits as another writer, if its transaction has been told nothing under a lock. One that has stays inside, and can fail open sales whose results it changes.

## When a shop goes concurrent

A transaction is concurrent if another writer of its shop is under way on the node, or two were in the last 2 s. A writer counts from its first request to its last answer. So one till alone never leaves the serial path, and of 40 that start at once only the first takes it.
Waiting for a queue at the turn would have come too late: a lone `BEGIN IMMEDIATE` gives its turn back at once, so all 40 would have begun as serial ones.

The setting is one object, with rules for volumes and prefixes. Nodes read the time zone every 5 s, but this only while writers queue, so an idle cluster pays nothing. A node whose read is 8 s old is serial, and the command waits that long when it may take concurrency away.

## Silent and slow clients

- Locks, places and the reservation all wait for the volume's [patience](../crates/sql/src/patience.rs), which concurrent writers now teach too. So a client with pauses of 0.7 s fails once at most, as on the serial path. A silence of over 5 s teaches nothing.
- A transaction that has lost its place used to fail. So did every program that logs through a second connection inside a transaction. It now goes on as a serial one that has given way: it steps out, and is replayed without pins. After 5 s it fails at once, so that a stalled session does not delay the others twice.
