# Turns over HTTP

## The problem

In `fencepost bench --http --scale 0.02` the contended volume made 1 or 2 of its 300 commits a second.
Plain retries should make one in the time of a put, so 12 to 20.

The node was not at fault. Sales arrive whether or not earlier ones have finished, and each commit
refuses all that are waiting. All of them then read again at once, with a request for each page. The next
commit has to get through that crowd, which grew to 13,000 sales and filled the generator's threads: a head
read took 909 ms, and the other volumes fell behind too. With the crowd held to about 170 (`--scale 0.002
--patience 0.5`) the same build made 15.3 commits a second, and a head read took 1 ms.

So backing off could reach 15 a second at best. To reach 300, a writer must see commits that are not
durable yet.

## Options

| option | verdict |
|---|---|
| Back off after a conflict | Bounded by the 15 a second above. Not built. |
| `?tip=true` on reads, without a turn | Writers still race, with a shorter window. Not built. |
| The 409 carries a turn and fresh pages | Saves a round trip, but a writer that ignores it holds up the others. Not built. |
| **`POST /turns` gives pages and a token, and the commit names the token** | Built, on the calls that gRPC uses. |

The token has the attempt's whole base, so the node's table of open turns affects speed alone: a commit
that comes late or through another node is settled as any resend is. The answer has no LSN. A writer
could send that as a plain `base`, and after a takeover the number may belong to another commit.

A turn covers the whole volume, because that is what the engine offers before a first commit. So one
volume makes at most one such commit for each round trip between writer and node.

## Results

`fencepost bench --http --scale 0.02 --seconds 15`, release build, 8 nodes on a shared 32-core machine. The
generator takes a turn after a conflict. One run before, and two after; no answer was wrong in any.

| | before | after |
|---|---|---|
| commits a second, of 1,200 | 454 | 1,198; 1,203 |
| on the contended volume, of 300 | 1.2 | 300; 300 |
| its p99 | most sales failed | 179; 177 ms |
| p99 of all commits | 5,210 sales failed | 167; 166 ms |
| the nodes' cores | 4.0 | 2.4; 2.6 |

A sale on that volume nearly always loses once, and learns so only when the winner is durable. That is why
its median is 125 ms, where an ordinary sale's is under 80.
