# What limits a node's rate, and is anything slower than in 0.4?

[Eight nodes collapsed at about 70,000 commits a second](speed-of-0.5.md#two-and-a-half-times-the-peak). We guessed that each node's one loop was full, since it is 80% busy at the peak. **The runs below speak against that.** Nothing that was tried showed a gain beyond the noise, so no code changed.

All ran on 8 or 16 cores of a machine that had other work. Each figure is one run, and none had a wrong answer.

## The loop

The code is 97deb773, with `--pages 32 --patience 3` and a lane for each node from the start. The last two rows have no link-time optimisation, and the last has the live share that is described below.

| nodes; `--scale` | commits a second on a node | cores busy, of 16 | loop busy | nodes' µs a commit; the loop's | p99, ms | failed |
|---|---|---|---|---|---|---|
| 2; 0.65 | 20,600 | 7.0 | 82% | 98; 40 | 910 | 621 |
| 4; 0.75 | 11,300 | 12.5 | 77% | 140; 69 | 100 | 0 |
| 8; 1.1 | 7,000 of 8,250 | 14.7 | 51% | 181; 73 | infinite | 41,265 |
| 8; 0.9, with a disk cache of 1 MiB | 6,700 | 12.1 | 74% | 149; 110 | 80 | 0 |

- **The 80% is a setting.** Sessions leave the loop for the pool at that share, so it is about the same at three times the rate. A node held 11,300 a second, where the collapse came at 8,750. With fewer nodes, though, each applies fewer commits of the others.
- **Eight nodes ran out of processor.** Their loops waited for a core almost as long as they ran. On two nodes the generator's two threads of writers may have been the limit. So the cause of the collapse on 32 cores is still not known; its host was busy.
- **Contended volumes fail first.** In the third run the slowest saved 38 of its 300 sales a second, and in the first timed second only those volumes had failures. A turn's sales each take a round trip to their client, one after another. So 300 a second need it under 3.3 ms, and a cached read took 9.
- **Short runs pay for filling the disk cache.** Its writes took 19 of the third run's 181 µs, mostly for the kernel's new pages. Those were probably the hot volumes' first checkpoints. A slower fill would only move that cost out of the timed part.

The fourth run's profile is flat:

| | share of the nodes' CPU |
|---|---|
| The kernel: sending; receiving; sleeping and waking | 18%; 4%; 8% |
| Attempts and sessions | 13% |
| Links; replicas; sequencers | 10%; 10%; 8% |
| History; feeds | 5%; 4% |
| Across all parts: copies; the allocator | 7%; 2% |

Without the kernel a commit would still cost 100 µs, so no single cut reaches the aim of 80.

### Tried and dropped

The loop works out its busy share when it goes to sleep, so a loop that never sleeps goes by an old one. A *live share* counts the round under way too. These are `--scale 0.65 --nodes 3` on 8 cores, which is a slight overload, with a figure for each seed.

| | nodes' µs a commit | failed |
|---|---|---|
| As it is | 126; 117; 126 | 13,875; 3,833; 7,210 |
| The live share | 109; 124; 118 | 1,358; 7,622; 3,095 |
| That, and sessions leave at 50% | 123; 118; 125 | 6,087; 5,233; 10,347 |

One pair at `--scale 0.7 --nodes 2` had 41,964 failures as it is, and 8,196 in the last way. Both were overloaded, with a p50 of over 260 ms. Neither change was tried on a full loop with idle cores beside it, where it might help.

## Beside 0.4

Release builds of add47d6f and 97deb773 ran at once on four cores each, under their own generators. Each cell has 0.4 first.

| case | nodes' µs a commit | p99, ms | |
|---|---|---|---|
| `--tail --scale 0.1 --nodes 4 --pages 64` | 294; 211 | 87.7; 88.6 | p99.9 96.1; 96.0 |
| `--http --scale 0.04 --nodes 3` | 685; **708** | 193; 178 | sleeps a commit 5.1; 7.2 |
| The extension: `--scenario stores --stores 1 --hot-mib 64 --nodes 3` | 1,252; 1,006 | 90.2; **93.4** | tills' µs 1,647; 1,645 |
| The same with `--flat-out` | 1,027; 575 | 87.1; 85.5 | sales a second 716; 748 |
| `--scale 0.01 --pages 4096 --nodes 4`, with 330 MiB of memory and 2 GiB of disk | 745; 659 | 88.7; 86.3 | reads a commit 0.037; 0.029. Peak MiB 1,904; **2,152** |
| The same with 330 MiB of disk | 1,461; 1,331 | infinite; 1,744 | failed 1,266; 0 |

No other run had a failed sale. HTTP is still dearer, by 3%, as its requests cross from the pool to the loop.

One Python client made 500 calls of each kind against `fencepost dev --nodes 1`, with each release's own package and extension. The two ran at once. Cells have a figure for each run, in µs a call.

| | 0.4: time | its CPU | now: time | its CPU |
|---|---|---|---|---|
| `transact` on one page | 14,086; 14,095 | 3,265; 3,970 | 5,451; 5,620 | 2,506; 3,259 |
| A read and an update in `with db:` | 14,113; 14,157 | 1,461; 1,475 | 5,093; 5,041 | 822; 1,091 |
| A query outside one | 270; 448 | 154; 235 | 240; 277 | 141; 169 |
