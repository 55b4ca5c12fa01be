# Thin networks

Loopback hid all of this. It showed on VMs whose links carried 50 to 190 MB/s at a round trip of 1 to 3 ms.

## Merges in bursts

With 8 nodes at 6,000 commits a second, the store's put p99 rose to 394 ms and the commit p99 to 429 ms, while quiet
seconds were at 103 ms. A lane flushes all its shards together, so all their merges fell due together. Merges now start
at random within four flush gaps.

## Collapse at 400 nodes

With 400 node processes on four VMs at 3,000 commits a second, the cluster never warmed up: 32 commits a second, 4,400
store reads a second, and over 200,000 connections opened on each VM. No answer was wrong. Three loops fed each other.

| loop | fix |
|---|---|
| Every request was late, so every one was sent again, and each abandoned copy closed its connection. | Early repeats are rationed to a tenth of the answers. |
| A node whose sequencer did not answer a read in 400 ms fetched the whole chunk, up to 4 MiB, from the store. That suits the one node that shares it, not 400. | Such a node reads only the bytes that it needs. |
| Warming a volume gave up after 8 s, kept nothing, and began again. | It no longer gives up for being slow. |

The three went in together, so their shares are not known. The next run, at 1,200 commits a second, was warm in 8 s, and
then read the store 7 times a second.

My first guess was the size of the sequencer's answer to a miss, which carries its uncompacted commits. It holds only
those that touch the missing pages, and most missing pages are cold.

A hot commit goes to about 58 of 400 nodes, so the planner now counts widely followed commits several times.

## 400 nodes on 337 machines

Ten 8-core VMs carried lanes, and 390 thin nodes ran on 327 one-core VMs. The generators and the store had machines
of their own.

| run | what happened | change |
|---|---|---|
| Scale 1, default settings | Loading 8 GB filled the link of the one lane's node. Its puts went unanswered, it left the lane, and the next node did the same. The planner counts accepted load, which stayed under one lane's aim, and a move needs a flush that could not finish. | `--min-lanes`. It is a way round, and the planner should count refused load too. |
| Scale 1, ten lanes | Loading took 10 s for each generator. Warming, relayed through the sequencers, then filled their links. Every node lost every link and raced for the inbox: 25,000 puts and 105,000 gets a second, and no lane came back. | No relay in clusters over 64 nodes. Pauses between races for a crowded inbox. |
| Scale 0.5 | 30,000 a second, with no takeover. Hot volumes were seconds behind: p99 5,333 ms. | none |
| Scale 0.25, a tenth of the machines failing | No wrong answer, and no duel. | none |
| Scale 1 again, on the same nodes | Collapsed in the first seconds of the warm-up, with each lane changing hands 3 to 7 times. The lanes were back once the load stopped. | See below. |

The cause of the last is inferred, not measured. A sequencer sends each hot commit to about 58 nodes and each turn
the queued commits, about 80 MB/s for a lane at this scale, on links of 50 to 190 MB/s. When that link fills, pings are
late and puts stall, and both are taken for failures. Refusing load needs a live link, so it does not help.

Hot volumes were slow even at scale 0.25. Each of their 40 writers was on another node, so no turn served two, and each
client was a further round trip away. That made a turn about 6 ms long, where 300 a second allows 3.
The benchmark's `--beside` now runs each sale on its node's machine.

## A full link, on purpose

The collapse shows on one machine. Three nodes with lanes ran in network namespaces, and 70 thin nodes beside them, at
6,000 commits a second with `--patience 2`. For 28 s, `tc tbf` capped what each of the three sent. Each row is one
run, on a machine with other work, and adds to the row before it.

| change | cap | commits a second under it |
|---|---|---|
| A silent link is kept while the search runs, and one that was slow gets longer. A sequencer that keeps nodes waiting does not leave for late puts. In a crowd, only the standby and witnesses ping often, and others search slowly. | 5 MB/s | 0 to 200. Two lanes were left. |
| The valve: a lane refuses commits while most nodes' pings wait (`lanes/valve.rs`). | 5 and 10 MB/s | 50 at both. No lane was left. |
| A large put is not repeated for being slow. The valve narrows to an eighth at most. | 10 MB/s | 1,100 to 2,400. No lane was left. |

I expected patience to be enough, and it only made the collapse quieter. A commit comes in once and goes out 45 times,
so nothing slows the writers when the way out is full. Hence the valve.

With the valve alone, the link stayed full of merges. Each put was repeated for being slower than 40 MB/s, then
given up, and every abandoned copy was still sent: 48 MB waited in sockets to the store. The valve shut against a queue that
was not its own.

The simulator found that the valve, after a partition, refused a load of a few commits a second (seed 2646). It now
ignores loads under 300 a second.

## What is still open

The same test on VMs had one lane at 2,400 commits a second, and a cap of 10 MB/s that drops packets early.

| nodes | under the cap | seen |
|---|---|---|
| 41 | 3 to 7% succeeded | 76 MB waited on 700 connections, probably relayed reads, which the valve does not count. In one of two runs the lane was left once. |
| 67 | 1 to 7% | The link was half idle, with 200 retransmissions a second. Loss, not a queue, probably kept the valve shut. |

Both served nine sales in ten again about 6 s after the cap was lifted.

400 nodes on 21 VMs collapsed at scale 1, in the warm-up. Each VM's traffic goes through a tunnel with one thread, which is
full at about 25,000 packets a second, and 21 nodes shared it. Packets were lost on every path at once, the store's too.
Each VM then opened over 1,000 connections a second, and lanes changed hands. The valve is no help there, as refusals,
retries and dials are packets too.

19 nodes on as many VMs held scale 1 with their tunnels 60% busy, and collapsed at scale 2. Lanes were left 34 times because
the store did not answer, and the valve narrowed only 10 times.

Worth trying next: one budget for a node's new connections; relayed reads and warming that give way to a slow link; and
clients that stay with a node whose sequencer is the slow one.
