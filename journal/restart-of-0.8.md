# A restart of all nodes: where the time goes

## The problem

After `fencepost bench --scenario stampede --scale 1` kills every node, [0.7's](figures-of-0.7.md#the-stampede) longest sale waited 10 to 12 s, and the backlog lasted 25 to 35 s. The targets are 6 s and 15 s.

The runs here are a tenth of that, on four hyperthreads of a Xeon whose other cores were compiling: `--scale 0.1 --nodes 6 --warmup 6 --seconds 2 --behind 40`, without link-time optimisation.
It has the same shape: the longest sale waited 11.7 s, and the backlog lasted 18.8 s. **The same build's times differed by half from run to run,** so trust the differences within a run, and the simulator's figures.

## Where the time goes

| seconds after the kill | what happens | the cores | saved a second, of 6,000 |
|---|---|---|---|
| 0 to 0.6 | The nodes start. | A third idle, up to 2 s. | 0 |
| to 1.9, and in one run 2.4 | They take their lanes: an audit of the bucket, the log, a fence and a claim, in that order. | | 0 |
| to 6.5 | They load about 2,700 chunks. | Full. | 600 to 1,600 |
| to 19 | The backlog drains. | Full. | 7,000 to 10,600 |

- **Hot volumes had the longest waits.** Ordinary ones began to catch up once they were loaded, with a p99.9 of 6.1 s in a run whose subscribers came later. Hot ones went on falling behind for five more seconds, to 9.8 s.
  They saved under half of their 300 sales a second meanwhile, as the slope of their waits shows.
- **Loading is flat.** In a profile of those seconds, decoding and painting pages were 12% of the cores, and the kernel's clearing of new memory 7 to 16%. No other part of a load was over 4%.
- **The subscribers are not the cause.** With `--settle 18`, loading ended at the same second.

## Why a hot volume fell behind

With a backlog, most of its sales meet a rival and wait for a turn. A turn holds the pages of all of a node's waiters, and so nearly always a popular one. The nodes' turns therefore come one after another.

1. A turn was [chained](chained-turns.md) only if half of its waiters clashed with the first. On a hot volume few do. So they ran in waves, each for a round trip to the client, which takes tens of milliseconds on full cores.
   That rule was made for slow closures, and those have since been kept out of chains by their own measure. Now a turn is chained if any two of the client's waiters clash (`edge/src/turns.rs`).
2. Each conflict and each long wait shrank the client's window, to 24. A chain has 48 seats, and costs the same round trips however many are taken.
   Now each seat in a chain grows the window, up to 96 (`client/src/starts.rs`). Closures that are too slow for chains keep the small window.

## What each change gains

Sales a second in the simulator, with a backlog on three nodes and round trips of 30 ms. The first two columns are `a_hot_shops_backlog_on_many_nodes_goes_at_thrice_its_usual_rate_despite_long_round_trips`.

| | hot, 256 pages | contended, 256 pages | hot, 4,096 pages | contended, 4,096 pages |
|---|---|---|---|---|
| Neither | 631 | 913 | 779 | 1,146 |
| More chains alone | 973 | 913 | 1,286 | 1,146 |
| The window alone | 738 | 1,131 | 813 | 1,301 |
| **Both** | 1,166 | 1,131 | 1,481 | 1,301 |

On the real system, at `--scale 0.11 --nodes 6 --warmup 4 --seconds 2 --behind 20`, in this order. Times are in seconds. No sale failed, and no answer was wrong.
The rows with more chains also have [smaller transactions](bugs/refusals-fill-the-clients-thread.md).

| | p99.9: ordinary | hot | contended | the longest | the backlog |
|---|---|---|---|---|---|
| More chains, and a window that keeps up to 96 whatever happens | 5.6 | 6.5 | 8.2 | 10.6 | 18.0 |
| Neither | 9.6 | 15.1 | 12.7 | 15.9 | 33.4 |
| More chains alone | 4.4 | 4.8 | 5.3 | 5.6 | 11.0 |
| That window alone | 4.8 | 6.9 | 5.8 | 8.0 | 10.2 |
| **Both** | 5.2 | 5.8 | 6.2 | 7.0 | 12.6 |
| Neither | 6.1 | 10.7 | 7.8 | 12.0 | 19.4 |
| **Both** | 6.2 | 7.8 | 9.0 | 9.5 | 21.2 |

So hot volumes waited 4.6 to 5.6 s longer than ordinary ones, and now 0.6 to 1.7. These runs show no gain for contended volumes, nor for the backlog's length.
With more chains alone and `--behind 30`, contended volumes had 12.4 s against the ordinary ones' 6.6.

The usual load got no worse. At `--scale 0.06 --nodes 4`, in three pairs, the p99 was 105, 123 and 104 ms before, and 98, 104 and 100 after. A commit took the nodes 320, 327 and 270 µs, and then 296, 271 and 247.

## What failed

- **Larger windows for all, without more chains.** With windows that kept up to 200, the longest wait was 8.2 s against 6.9, in one pair at `--scale 0.08 --nodes 4`. More waiters make more waves, and slow closures would wait at the node until it refused them.
- **We looked for one large cost in loading,** and there is none. Copying a volume from the node that decodes it could save at most half of that 12%.

## What stands in the way

No sale is saved for two seconds, and few for four more, so the oldest has waited about 6 s when the backlog begins to shrink. The drain is bound by the cores, at 1.5 times the load here and 1.3 [at full size](late-feeds-pace.md#a-restart-of-all-nodes).
Six seconds of sales then take 12 to 20 s more. A backlog of 15 s needs loading at about twice its speed, or cores to spare.

Two things were not tried. The takeover's 1.3 s are round trips to the bucket with idle cores, but its order is what makes it safe. And a node starts to write the volumes that it has just loaded to its disk while the backlog lasts, which took up to 0.8 of the four cores for a second.

## At full size

`--scenario stampede --scale 1 --warmup 30 --seconds 15` ran once on each of two plain release builds, each with its own generator, on 32 cores of an AMD EPYC. The host withheld 0.03% of the CPU. No sale failed, and no answer was wrong. Times are in seconds.

| | 0.7, bd66b6d9 | 0.8, 757ec505 | target |
|---|---|---|---|
| The longest sale | 10.9 | 10.3 | 6, **missed** |
| The backlog; its peak, in sales | 29.4; 401,618 | 26.5; 430,396 | 15, **missed** |
| p99.9: ordinary; hot; contended volumes | 7.9; 9.3; 6.9 | 8.6; 8.9; 8.8 | |
| Until subscribers are current | 42.4 | 40.5 | |
| The bucket's reads for each subscriber | 7.7 | 8.8 | |

Hot volumes now wait about as long as ordinary ones. But those, and the contended ones, waited longer than in 0.7. The whole is within the spread of 0.7's earlier runs, so **this pair shows no gain.**
