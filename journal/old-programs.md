# The code for old programs that went, and that stayed

A review proposed one rule: read every stored format, talk only to the release before, and refuse older clients by a version header. It listed about 400 lines that could then go.

## What went

| code | what an old program meets now |
|---|---|
| Branches for peer protocol 5: second clocks, notices of uploads, news of retention, renewed proofs | A node of 0.5 is refused with "speaks peer protocol 6-7, not 5; upgrade the older node". |
| `erase`'s checks for nodes of 0.5 | The command refuses every node that [cannot confirm an erasure](roll-call.md), and names the release. |
| A task in each node that waited for the manifest to leave format 4, and then stored the identity anew | A node does that as it starts. Commands refuse a bucket whose identity is older, and name the release. A node that is started by mistake now keeps nodes of 0.4 from restarting. |
| Deleting the cache folder of 0.1 | Nothing. The changelog names the folder. |
| Watching all consumers for the sake of a worker of 0.5 that names none | It is told of its unreadable snapshot as before, and notices a skip only when it is restarted. |

## What stayed, and why

No client up to 0.6 sends its version, and neither do programs that are generated from the `.proto` file. Both must go on working, so a missing header cannot be refused. Nodes up to 0.6 do not tell clients their version either.
So each of these is the only way to refuse an old program, and without it that program would get a wrong answer:

| code | without it |
|---|---|
| `grpc/old_clients.rs` | A client of 0.2 drops a changed table's steps, and its imports pass for sales. |
| `no_snapshots` in the clients | A node of 0.2 starts a feed at the head, without the rows that were asked for. |
| `takes_packed_writes` | A node of 0.4 saves an empty commit, and reports success. |

Two more were not only for old programs. The Python client of today relies on the node to [notice a skip](bugs/old-worker-misses-a-moved-snapshot.md) for a named consumer. And 0.6 itself needs [large blocks without labels](format-6.md#two-wrong-guesses).

## Checks of earlier bugs that mix releases

A check that runs a node of 0.5 beside one of 0.7 would now be refused, as the two have no protocol in common. None of the scripts of earlier bugs does that.
Those that use 0.2 or 0.4 run its commands or its sink, or stop all its nodes first. Only the two of them on revoking a token meet code that has changed, and both still get a refusal by design.
