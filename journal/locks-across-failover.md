# Keeping `BEGIN IMMEDIATE` a lock when the sequencer changes

## The problem

A lock is a turn on a whole volume, or a reservation. Both live in the sequencer's memory. Testers showed that [a clean stop dropped them](bugs/busy-in-a-rolling-upgrade.md), and that [a node went on answering](bugs/answered-under-a-lost-lock.md) under one that it had lost.
No history was wrong, but two tills could charge one card. Any cure had to keep the promised times for commits of pages: 0.4 s for a clean stop, and 1 s for a kill.

## A planned change

Only the last option was built. The others were weighed on paper.

| option | for | against |
|---|---|---|
| Hand the locks to the successor. | Nobody waits. | A turn names its tenure and its link, and a moving shard's message may be lost. It does not work with a successor of 0.7. |
| Let holders claim them back in a grace period, as NFS does. | It also covers a crash. | All volumes wait out that period at each stop. A claim that is late by one lapse must be told from a good one. |
| Grant no more, and wait 5 s for the holders. | It is simple, and covers every kind of client. | One till's pause stops all SQL writers of the lane for as long. |
| **The same in two tries.** | One slow till costs others 0.75 s. | A stop can take 11 s, or 14.5 s since [queues catch up](bugs/queued-sale-fails-in-a-clean-stop.md). |

The first try waits 0.75 s, as before. If a holder is left, the lane serves everybody until that one has finished, and then tries again, for the full time. In the simulator, with a holder of 4.9 s, no turn on another volume took 1 s.
Where slow tills never stop coming, the second try still stalls the lane's SQL writers for up to 5.5 s. Only handing the locks over would cure that.
On three real nodes, 72 tills sold in 24 shops, and paused for 1 to 3 s inside one sale in fifty. In 9 restarts, none of 10,486 sales failed. Without its own pause, the slowest took 5.7 s. That was a debug build on a busy machine.

Turns on some pages, and commits without a turn, now pass while a shard closes. They were held back before, which cost little at 0.75 s.

The first plan was simply to raise the 750 ms. That fails, because a successor waits only 3 s for its fence, and must not wait longer, as it is also the standby if the sequencer dies. So the lane is offered again after a long wait.

## A failure

The node must stop answering before anybody else can get in.

| option | result |
|---|---|
| Count the reservation's 0.5 s from the asking. | It does nothing for turns. A successor speaks after 0.33 s, and a sequencer that has been replaced goes on renewing. |
| The same, and a successor waits 0.5 s longer. | That breaks the promised 1 s, or lets plain commits past the lock. |
| Confirm each answer like a read of the head. | A round trip for each statement, and a read of the bucket on a cluster of one machine. |
| **A lease that ends with the sequencer's own.** | A successor already waits that out, so a failover takes no longer. |

The node asks only when results are ready and its last lease is out. A busy shop shares one, and a plain `BEGIN` on a snapshot needs none.
An answer to a question that was asked after the run is enough even if its time is up, since the lock was then held after the results were made. So a slow link or bucket delays answers, but never starves them.

## Far nodes

That last claim was wrong: delay alone is enough to fail a transaction, which has only 5 s. [A tester showed it](bugs/far-node-pays-for-each-lease.md) at 250 ms. Only the last option was built.

| option | result |
|---|---|
| Renew ahead. | Not enough. A lease of 270 ms from the asking cannot cover two trips of 250 ms. |
| Do not count the wait against the 5 s. | Forty statements would lock their shop for 10 s. |
| A longer lease, which successors wait out. | Every failover would pay for it, and break the promised 1 s. |
| **Renew ahead, with a grace of 2.5 round trips that only this sequencer honours.** | It is safe against lapses and broken links. Against a successor it rests on the node's noticing the fault first, which it does in the simulator's four cases. |

## What is left

After a crash, the first till may still be charging its card while the second is let in. To prevent that, a successor would have to keep every volume shut for 5 s, as it cannot know which were locked. Storing each lock would cost a put for each `BEGIN IMMEDIATE`.
Holders that are alive could claim their locks back within the successor's 0.33 s of silence. That would cover a sequencer's crash, though not the holder's own. It was not built.
