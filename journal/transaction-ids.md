# An SQL transaction that is sent again applies once

## The problem

The manual said to send a sale again after `OUTCOME_UNKNOWN`, and to read a constraint error as "saved". A script lost the
first sending, let another till sell the last unit, and got the resend's `CHECK` failure: the sale was dropped. Another
script saw a write saved 16 s after that answer. And when a busy volume's sequencer was killed, all 300 requests that other nodes
had passed to it ended as unknown.

A commit's id does not help. The sequencer looks for it only after the commit's base, and a resend runs on a newer tip.

## Where the id lives

Only the last was built. Since 0.5 [an id carries its base](ids-with-a-base.md), and has no lifetime.

| option | for | against |
|---|---|---|
| A table in the user's database | No index in the nodes, and any lifetime. | It shows in dumps and in tools that compare schemas, and each sale writes more pages. |
| An index in the sequencer | One place. | A successor would have to load it for every volume before it answers, or segments would need a new section. |
| An attribute of the commit, and an index in each node that runs SQL | The log, the sequencer and page commits do not change. | A node must read the recent commits once, so the lifetime has to be bounded. |

The look-up needs no help from the sequencer. It is made in a turn, and the transaction's commit demands that very
state as its base. An id that is found in a provisional commit is reported only once that is durable.

The id comes by an SQL function, as not every libSQL client can set a header for one request. A misuse ends the whole request, because
the later statements of a pipeline would otherwise run unprotected. The function could have been allowed inside any write, but
`UPDATE … SET x = fencepost_id(?) WHERE …` never calls it when no row matches, which is just what a resend may meet.

## Settling a lost sequencer's requests

Running the request again under an id of the node's own is not enough. If the second run fails a constraint, nothing saves that id,
and a sequencer that was only frozen can wake and commit the first. So a request is bound to the tenure that its sender knew.
This costs the usual request one comparison.

A request that turns out to be saved has lost its results. A new error code would not do, as the manual has told clients that
every code but `OUTCOME_UNKNOWN` means "not saved". So the request is replayed on the state before its commit. If that gives the commit's
checksum, the replay is as true a run as the first.

## Figures

Three nodes and a store of 20-80 ms on one machine, whose 32 cores had a load of about 32 from other work. 300 writers sent
a sale of two statements to one volume, through the two nodes that were not its sequencer, at 4,400 to 6,000 a second. The sequencer
was then killed. Each line is one run of a release build.

| | unknown outcomes | slowest sale |
|---|---|---|
| 0.2 | 300 | 0.68 s, to its error |
| now, without ids | 0 | 0.77 s |
| now, with ids, after 105,000 sales | 0, and 43 refusals as `OVERLOADED` | 1.20 s |

After a restart of all nodes on empty disks, a resend of a sale from 95,000 commits before was answered `ALREADY_SAVED` in 0.38 s.
Larger commits would take longer, as whole commits are read for their ids. The machine was too busy to show what an id costs in throughput.

## A commit's attributes

The id and the origin follow the note in its own field, after a byte that UTF-8 never has. A list of attributes would have cost
every commit a byte, and needed a decoder for each format in slots, segments and quarantines. This way the commits of formats 1 and 2
decode as they are.

The price is that a reader cannot see which format wrote a commit. Old imports are known only by their note or shape, and
dropping that rule would have turned stored imports into sales. So a new commit with such a note or shape always records its origin,
even if it is an ordinary one, and the old rule applies only where nothing is recorded.

A migration is not recorded, as the two schemas show it exactly, for every writer and for old commits. Creating a table does not count:
a first commit often makes a table and sells from it.
