# What the fixes of 0.6 cost

0.5 (`b64e6d97`) and `e3d7b480` ran in turn, three times each, on a machine of 32 cores that ran nothing else. Its host had other tenants. The bucket answered in 20-80 ms.
That build has the current turns, the second clock, the labels on frames, and the wait for a write's count. They were measured together.

| | 0.5 | with the fixes |
|---|---|---|
| `fencepost bench --scale 1 --warmup 30 --seconds 15` | | |
| CPU that the host withheld, % | 2.8, 0.2, 21.0 | 1.7, 0.3, 5.1 |
| Failed sales | 0, 0, 6,699 | 0, 0, 0 |
| Wrong answers | 0, 0, 0 | 0, 0, 0 |
| The nodes' CPU for a commit, µs | 190, 177, 200 | 182, 186, 194 |
| p99 of a commit, ms | 107, 79.9, 6,238 | 81.7, 81.6, 92.3 |
| p99 of a contended commit, ms | 507, 85.6, failed | 101, 98.8, 166 |
| Median read of a head, ms | 2.0, 1.4, 12.0 | 1.6, 1.7, 2.7 |
| Median of 41 heads by `curl`, on an idle `fencepost dev`, ms | | |
| Three nodes, through each | 0.6-1.0 | 0.7-1.0 |
| One node | 0.6, 0.6, 0.7 | **48, 46, 55** |
| `hot-shop.js` with 40 tills for 4 s, sales a second | | |
| Batches | 679, 697, 659 | 712, 680, 683 |
| Interactive | 16, 16, 15 | 15, 16, 16 |
| Interactive, only writing | 357, 382, 275 | **16, 16, 16** |
| Interactive, with unsaved commits | 261, 307, 226 | 277, 234, 234 |

Only the second pair had a quiet host. In it the fixes took 5% more CPU, and contended commits had a p99 that was 13 ms longer. One pair does not tell that from noise.

So the benchmark ran again with all fixes (`6818efe0`), on a host that withheld at most 0.2%. No sale failed, and no answer was wrong.

| | 0.5 | with all fixes |
|---|---|---|
| The nodes' CPU for a commit, µs | 181, 186, 185 | 190, 186, 183 |
| p99 of a commit, ms | 81.5, 82.0, 82.2 | 81.9, 81.9, 80.7 |
| p99 of a contended commit, ms | 90.0, 95.7, 96.6 | 94.1, 95.1, 87.8 |
| Median read of a head, ms | 1.5, 1.6, 1.5 | 1.8, 1.6, 1.5 |
| Reads of the bucket a second | 107, 101, 99 | 108, 111, 113 |

The lone node's figure is the price of [the second clock](second-clock.md), and that of sales which only write is the price of [true counts](bugs/count-rests-on-an-unsaved-commit.md).
Costs in the clients are in each bug's note.

## With the fixes of erasing, memory and backlogs

The same method, with `ebc81281`. The host was noisy at times, so read each figure beside the CPU that it withheld. No answer was wrong at the peak.

| | 0.5 | with the fixes |
|---|---|---|
| The peak | | |
| CPU that the host withheld, % | 32.0, 0.0, 0.7 | 0.0, 6.4, 0.1 |
| Failed sales | 89,814, 0, 0 | 0, 0, 0 |
| The same with the warm-up | 260,209, 0, 0 | 0, 130, 0 |
| The nodes' CPU for a commit, µs | 196, 169, 190 | 177, 196, 185 |
| p99 of a commit, ms | failed, 78.8, 82.7 | 80.0, 95.4, 80.5 |
| p99 of a contended commit, ms | failed, 82.5, 96.8 | 86.5, 274, 90.2 |
| Reads of the bucket a second | 113, 105, 101 | 117, 116, 122 |
| The first 20 s of `--scale 2.5 --pages 64 --warmup 24`, unaudited | | |
| CPU that the host withheld, % | 28.5, 0.3, 0.7 | 18.4, 2.3, 21.0 |
| Thousands of sales saved a second | 40, 85, 83 | **53, 74, 56** |
| A warm export of 512 MiB, twice in each run, ms | | |
| To `/dev/null` | 287-399 | **497-653** |
| To a file | 436-585 | **677-919** |
| `hot-shop.js`, sales a second | | |
| Batches | 605, 673, 680 | 712, 701, 671 |
| Interactive | 16, 15, 16 | 17, 16, 16 |
| Interactive, only writing | 261, 333, 339 | **17, 16, 15** |
| Interactive, with unsaved commits | 223, 295, 309 | 308, 258, 213 |

Past capacity, no run with the fixes had a quiet host. The quietest slid from 90,000 sales a second to 60,000, while 0.5 stayed level. That may be the price of [taking the oldest sale first](bugs/backlog-fails-its-sales.md), and is not settled.
The slower export was not traced. Large reads now have [smaller frames](bugs/read-never-crosses-a-thin-link.md).

## Past capacity, again

`--scale 2.5 --pages 64 --warmup 24` ran once for each row, unaudited and without link-time optimisation. The first four shared a machine. Rates are thousands of sales a second, over up to 3 s.

| | CPU withheld, % | the best once the client sheds | 19 s after the warm-up |
|---|---|---|---|
| 0.5 | 6-12 | 71 | 48 |
| With the fixes | 0-1 | 82 | 54 |
| Without the spreading of a backlog | 2-9 | 75 | 50 |
| Without it only while shedding, and with fewer searches of the queue | 0-4 | 81 | 57 |
| With the fixes, on another machine | 0-12 | 78 | 50 |
| A client that refuses a start as it comes | 14-30 | 56 | 44 |
| Without checkpoints of the disk cache | 0-2 | 91 | 69 |

0.5 slides too, and so does a client that does not spread its backlog. No sale of ours ran out of time: all but five were shed before they were sent. So the slide is not the price of taking the oldest first.
No pair had equally quiet hosts, so a small cost is not ruled out. In a profile, writes to files grew most during the slide, and the last row points to checkpoints for a part of it.
The simulator does not show the loss: offered about three times their capacity, its nodes saved at least nine tenths of it. Nor did its hot shops fail a sale while hosts withheld two fifths of the CPU.

## The peak with the later fixes

`fencepost bench --scale 1 --warmup 30 --seconds 15` ran in turn on 0.5 and on `f07ecee9`, both without link-time optimisation. The latter also had [attempt A](bugs/catching-up-fails-sales.md#attempts), which was not kept. No answer was wrong.

| | 0.5 | with the fixes |
|---|---|---|
| CPU that the host withheld, % | 0.3, 30.4, 1.6 | 49.8, 24.0, 2.9 |
| Failed sales | 0, 122,087, 0 | **620,256, 54,709**, 0 |
| The nodes' CPU for a commit, µs | 216, 213, 220 | 315, 221, 228 |
| p99 of a commit, ms | 92.7, failed, 97.3 | failed, failed, **114** |
| p99 of a contended commit, ms | 152, failed, 192 | failed, failed, **274** |
| Median read of a head, ms | 3.0, 25.8, 3.2 | 70.8, 18.9, 4.1 |
| Reads of the bucket a second | 105, 100, 102 | 130, 115, 114 |

The fixes took about 4% more CPU in the last two pairs. None of their runs had a quiet host, so the longer p99 is not settled.

## The peak on the final nodes

The same command ran on 0.5 and on `1a2f697d`, both as released. Later changes touch only a node's `DROP TABLE`, a worker's first feed, the shell and the SQLite clients. No answer was wrong.

| | 0.5 | 0.6 |
|---|---|---|
| CPU that the host withheld, % | 0.0, 0.0, 1.7 | 0.1, 0.4, 0.0 |
| Failed sales | 0, 0, 0 | 0, 0, 0 |
| The same with the warm-up | 0, 0, 1,505 | 0, 0, 0 |
| The nodes' CPU for a commit, µs | 184, 178, 207 | 194, 203, 184 |
| p99 of a commit, ms | 80.3, 81.2, 93.3 | 82.8, 84.0, 80.4 |
| p99 of a contended commit, ms | 90.8, 89.2, 183 | 101, 111, 89.5 |
| Median read of a head, ms | 1.5, 1.3, 2.8 | 1.9, 2.4, 1.7 |
| Reads of the bucket a second | 113, 105, 108 | 115, 121, 121 |

Of the runs on a quiet host, 0.6's took about 4% more CPU, and made a tenth more reads. Its p99 was up to 2 ms longer, and up to 12 ms for contended commits. Two runs each do not settle that.

An earlier set, with `d13a2172`, had a host that withheld 49-53% of the CPU. There 0.5 failed 461,118, 555,037 and 496,962 sales, and 0.6 failed 493,961, 475,555 and 498,560. No answer was wrong.
