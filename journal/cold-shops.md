# Cold shops: rehearsals, and when to warm

## The problem

A writer of SQL over HTTP waited for each missing page inside its turn, so a shop's misses came one after another and held up
all its writers. And any transaction, even one statement, started a pass over the whole volume on its node.

All times here are from a shared machine of 32 cores, and each has its load average beside it. Decoding and rehearsals run at a low
priority, so they suffer most from that load. Each figure is one run of `fencepost bench --scenario stores --stores 1 --sql-over-http --warmup 0`. No audit found a wrong answer.

## The roofline

| cost, for one node | 300 MiB | 2 GiB |
|---|---|---|
| Round trips in series, at 20-80 ms: four to the first chunk, and one for each 32 chunks | 0.35 s | 1 s |
| Zstandard, at 0.9 ms a MiB on 6 threads | 0.05 s | 0.3 s |
| The network, if it were 1 Gbit/s and not loopback | 0.9 s | 6 s |
| The pass, measured | 0.54 s (load 47) | 3.2 s (load 54); 8.0 s (load 65) |

A sale reads about 30 pages, each named by the one before, which is 1.5 s of misses. Forty tills with a put of 65 ms make at most 615 sales a second.
So at 300 a second a backlog takes as long to clear as it took to form. To be level after 3 s a shop must sell freely after 1.5 s, and only the
pass can do that. Rehearsals let sales start while it runs, and tell it where to go first.

## The design

- **A miss in a turn ends the run.** The node's cache is asked without waiting, so a warm writer takes the same steps as before. Rehearsing every
  request first would have doubled a warm shop's SQL, and was not built.
- **A rehearsal is the ordinary run in a pretended turn.** Its state is the node's latest, which needs no word from the sequencer. It also builds the
  index of transaction ids, if the request has one. Its commit is made and never sent.
- **Three rehearsals at most.** A request that picks rows by `random()` wants other pages each time.
- **Later statements of an open transaction are not rehearsed.** It would have to give up its turn, and on a busy shop its earlier results would then
  no longer hold. It gets the rightmost paths and the upper inner pages.
- **Not all inner pages.** By estimate a shop of 300 MiB has about 1,300, scattered, and each costs a block of 128 KiB. That is half of the shop. The walk stops at 128.
- **Writers that queue start the pass at once.** The extension reads inside its turn, so its other nodes would not miss, and not warm, until their turns came.
- **A sibling's answer counts an eighth, and brings other pages along for volumes of up to 16 MiB.** So a node that takes over a lost node's clients
  fills such a volume from siblings, unless its writers queue. The bucket's reads in that case were not measured.

## What each step gained

| step | run | before | after |
|---|---|---|---|
| Rehearsals, with the pass going outwards from the last miss | 300 MiB, `--nodes 1`: first sale; last sale over 0.5 s | 0.74 s; 1.35 s (load 54) | 0.31 s; 0.69 s (load 47) |
| The same | 300 MiB, 8 nodes, before shops had homes | 1.39 s; 3.05 s (load 32) | 1.36 s; 3.80 s (load 53) |
| Buffers made off the async threads | 1 GiB, `--nodes 1`: share of the node's CPU in first touches on those threads | 42% (load 91) | 10% (load 79) |
| The same | first sale; the pass | 1.45 s; 4.4 s | 0.77 s; 3.6 s |
| Later misses count their wait, together with homes | 300 MiB, `--rate 0.01 --tills 4`: last sale over 0.5 s | 11.6 s of 12 (load 34) | 1.24 s (load 89) |

Without homes rehearsals gained nothing on eight nodes, as each node still fetched the whole shop. The order of the pass and the likely pages were not timed by themselves.

That quiet shop used to be level after 0.52 s, when its first transaction fetched it whole. The difference is the price of sparing one statement.

## With homes, on 8 nodes

| shop | load | first sale | last second with a p99 over 200 ms |
|---|---|---|---|
| 300 MiB | 97; 36; 30 | 0.66; 0.19; 0.16 s | the third; the first; none |
| 1,950 MiB (`--hot-mib 2048`) | 66; 31 | 0.25 s; within the first second | the first; the seventh |
| 300 MiB, through the extension | 66 | 1.8 s | the fifteenth, which was the last |

Each till reads one row as it connects, a moment before the clock starts. Those misses can start the pass, which is probably why some first sales beat the roofline.
The second run of 1,950 MiB was stopped before its audit. The extension still reads inside its turns, on eight nodes that each fetch the shop.

## Wrong guesses

- We first counted every miss as 1 MiB, the cost of its request. A quiet shop then needed 300 misses on each node, and its sales took about a second
  for over 12 s. A miss's wait is worth far more than its request. Now only the first 32 are cheap, which spares one statement.
- We looked for the cost of a pass in decoding, which was 8% of a profile. The kernel's first touch of new memory was 60%, most of it on the async threads.
  [Warming](warming.md) blamed the buffers for the bucket's answers. It was the pages' own buffers, for an import that was not compacted yet.

## Not done

- A writer that gives up its seat loses the shop's warm SQLite connection, and the next one opens or takes another.
- A provisional commit of over 1 MiB is still read from the bucket inside the next writer's turn, and so is a warm shop's index of ids.
- A pass never copies from a sibling.
