# Upgrades node by node

Up to 0.4 every release changed the protocol, and a rolling upgrade failed a sixth of the sales. [The handshake](commit-path.md#the-peers-handshake) lets two releases talk. This entry has the rest.

## The format waits

The version of the `identity` object is the format that every process writes. Nodes already read that object, a node refuses to start on a newer one, and the backup keeps the newest. So `upgrade --finish` only seals it again, and needs no object of its own.
The version is one number for the process, which starts at the oldest that it can write. Passing it to each `seal` would touch every writer, and a command that forgot it would end the way back.

The plan was to ask each member's `Presence`. But the command has only the bucket, and a node that is frozen or cut off is no member. So each process states its format in its mark under `nodes/`.
A killed node's mark stays, and needs `--gone`. A roll call through the bucket would spare that, but 10 s of trouble in the store would pass for a cluster without old nodes.

## The made-up release

The feature `next-release` is 6 in both numbers. It sends a `Novelty` on each link whose other end speaks 6, and its envelopes have one more byte. Its `cfg` lines show what a real release must do.
A switch at run time would cost CI nothing, but the "old" binary would then know the new message. With the usual optimisation the second build took 11 minutes of CPU, and without any about 3.

It proves links and envelopes. Blocks only get the new number. Calls and relays still use the oldest version.

## What failed a sale

The first run failed at the first node. A planned move dissolved all turns, a second till got the next one, and an open transaction's `COMMIT` was refused. `transact` hides that by running again, but SQL cannot.
A lane now grants no more turns, and waits up to 750 ms for those that hold a whole volume. The planner's moves do the same. Turns on some pages are not waited for, so moves under page commits are as quick as before.

A node that stops would likewise end the transactions that it holds. So it fails `/readyz`, and tells other nodes that it has no room for their SQL. After `--drain` it refuses new turns, and waits up to 2 s for the open ones.
It skips the drain if nobody has asked for `/readyz`, so a node without a balancer stops as quickly as before.

`/readyz` waits up to 2 s for a link. Otherwise a cluster with one lane would leave its balancer at each handover.

## Measurements

Three debug nodes, two lanes, a bucket of 20-80 ms, and 18 tills on 9 shops: `transact`, the extension, and interactive SQL over HTTP behind a balancer. No till repeats a sale. The machine's load was about 100 on 32 cores.

| | sales | failed | longest |
|---|---|---|---|
| Upgrade, way back, upgrade, finish and one more round: 12 restarts | 5,639 | 0 | 0.74 s |
| A rotation and its retirement, on a bucket of 2-8 ms | 4,174 | 0 | 0.26 s |
| From 0.4: SIGTERM to all, and start once they have exited (`transact`, one run) | | 0 | 9.8 s |
| From 0.4: SIGTERM, and SIGKILL 2 s later (four runs) | | 0 | 3.6-3.7 s |

Nodes of 0.4 that stop together took 8.3 s to exit, probably as their requests wait for a sequencer until their deadline. So the manual says to kill them.
In one of two runs with the extension, a transaction got `database is locked`. One that is open when all nodes stop has lost its turn, and must run again.

A second check used release builds on MinIO behind 20-80 ms, and a debug build as the next release. Runs with kills had only the tills that use `transact`.

| | sales | failed | longest |
|---|---|---|---|
| The 12 restarts | 6,059 | 0 | 1.16 s |
| The same, and four times a second node of the three is killed while one is down | 2,294 | 0 | 2.0-2.7 s at those, and otherwise 0.73 s |
| A rotation and its retirement; the same with six kills | 3,666; 2,099 | 0 | 0.27 s; 0.77 s |
| From 0.4, with `transact` and the extension, in two runs | | 0 | 3.5 s |

A third run from 0.4 ended before the upgrade, as a transaction of the extension got `database is locked` from the old nodes.
