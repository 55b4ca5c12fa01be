# What the fixes of 0.8 cost

[After the work on speed](#after-the-work-on-speed), distant tills have 0.7.0's rate again under a plain `BEGIN`, and a sixth of it under `BEGIN IMMEDIATE`. The other sections are from before that work.

The main job and nearby tills kept about their speed. **Distant tills did not.** From 10 ms away, a shop made 23-50% of 0.7.0's sales under a plain `BEGIN`, where the aim was 95%, and 14% under `BEGIN IMMEDIATE`.

## Method

0.7.0 is `bd66b6d9`, and 0.8 is `4ee6c457`. Both were built with a plain `cargo build --release`. They took turns on one machine with 32 cores, three times each, and 0.7.0 went first. Each run had:

1. `fencepost bench --scale 1 --warmup 30 --seconds 15`
2. `node benches/transactions/main.js --seconds 5`, with each line of options below. That is one shop on three nodes, with 40 tills and a reader that polls for new ids.

Semicolons separate the runs. Times are in milliseconds.

## The main job

| | 0.7.0 | 0.8 |
|---|---|---|
| Share of the CPU that the host withheld, % | 2.8; 4.8; 41.4 | 0.3; 0.0; 19.0 |
| Commits a second | 59,927; 60,005; 37,940 | 59,988; 59,990; 59,736 |
| p50 | 55.9; 56.7; 18,661 | 54.9; 50.9; 76.4 |
| p99 | 92.5; 97.9; not reported | 92.0; 82.2; 248.3 |
| Nodes' CPU for a commit, µs | 217; 217; 225 | 216; 189; 221 |
| Failed sales | 0; 0; 16,423 | 0; 0; 0 |
| Wrong answers, of about 15 million a run | 0; 0; 0 | 0; 0; 0 |

No cost shows. Nor does this show a gain, since the host disturbed 0.7.0 more in every pair.

## One shop

No transaction failed in any run, every audit passed, and no poller missed a row. Without `--deferred`, tills use `BEGIN IMMEDIATE`. The share compares the medians. A dash is a run for which there was no time.

| options | 0.7.0, a second | 0.8, a second | share | aim | 0.7.0, p99 | 0.8, p99 |
|---|---|---|---|---|---|---|
| `--deferred A` | 531; 557; 549 | 566; 579; 559 | 103% | 95%, met | 120; 115; 113 | 109; 113; 116 |
| `--deferred C` | 486; 530; 513 | 513; 558; 518 | 101% | 95%, met | 125; 127; 127 | 124; 113; 122 |
| `--deferred --rtt 10 --tills 64 A` | 305; 310; 302 | 71; 153; 160 | **50%** | 95%, **missed** | 1,079; 2,107; 386 | 5,792; 5,970; 6,045 |
| `--deferred --rtt 10 --tills 64 C` | 298; 283; 298 | 35; 70; 76 | **23%** | 95%, **missed** | 730; 861; 2,124 | 6,323; 5,673; 5,628 |
| `B` | 107; 92; 80 | 114; 107; 101 | 116% | 95%, met | 3,668; 4,215; 3,429 | 1,679; 1,449; 1,576 |
| `counters` | 261; 260; 265 | 259; 262; 270 | 100% | 95%, met | 495; 627; 516 | 443; 753; 416 |
| `bank` | 635; 609; 588 | 631; 610; 606 | 100% | 95%, met | 111; 115; 107 | 108; 103; 109 |
| `rare-collisions` | 678; 683; 703 | 680; 630; 682 | 100% | 95%, met | 94; 95; 87 | 100; 111; 91 |
| `batch` | 778; 773; 777 | 769; 685; 760 | **98%** | 100%, **missed** | 89; 87; 90 | 88; 92; 83 |
| `--tills 1 A` | 15; 16; 15 | 16; 13; 17 | 107% | 100%, met | 104; 97; 102 | 97; 125; 108 |
| `A` | 541; 564; - | 523; 216; 603 | 95% | none | 112; 108; - | 188; 620; 143 |
| `--rtt 10 --tills 64 A` | -; 269; - | 38; 27; 45 | 14% | none | -; 2,225; - | 4,822; 5,744; 4,973 |

- **The miss under a plain `BEGIN` was not expected, and these runs do not show its cause.** The p99 was 5.6-6.3 s in all six runs, while the median stayed at 198-248 ms in five. That suggests a stall of about 5 s, which is how long a writer keeps its locks. Runs of 5 s cannot tell one stall at the start from one that recurs.
  Two more runs of that `C`, on a debug build of about the same commit and four cores, point to the start. One of 5 s made 114 a second with a p99 of 6,034, and a sale waited 259 ms at the gate on average. One of 25 s made 241 with a p99 of 1,221, and waited 0.3 ms there. So the steady rate is probably far above these shares.
- The loss under `BEGIN IMMEDIATE` is the expected price of [exact locks](exact-locks.md): tills take turns at each price that they read.
- Each of 0.8's runs of `batch` is below each of 0.7.0's, two of them only slightly.
- 0.8's second run was slower from `rare-collisions` onwards, and took more CPU for each sale. The host may have disturbed it, but that was not measured for these loads.
- A quiet shop makes only about 80 sales in a run, so its share is rough.

## Not measured

- `D`, and `A` with `--stalling 2`, for which there was no time. So the price of a silent till's 5 s has no figure here.
- Django's sale, the extension, many shops in SQL, saturation, failures, log buckets, and builds with a profile.
- The commits after `4ee6c457`. Among them, `1d2aa690` and `0c322b28` change locks.

## After the work on speed

0.8 is now `757ec505`, and the method is the same. The six runs of the peak came first, after one minute of another load. Each release ran its own generator there. No sale failed in any run, no answer was wrong, and no poller missed a row.

| the peak | 0.7.0 | 0.8 |
|---|---|---|
| Share of the CPU that the host withheld, % | 0.0; 0.0; 0.0 | 2.8; 0.0; 0.1 |
| Commits a second | 59,906; 60,077; 60,053 | 60,038; 60,204; 60,012 |
| p50 | 50.8; 50.7; 51.4 | 54.0; 51.4; 51.6 |
| p99 | 81.4; 81.5; 81.3 | 92.7; 82.1; 82.2 |
| p99.9 | 101; 122; 92 | 130; 93; 92 |
| Nodes' CPU for a commit, µs | 184; 184; 192 | 199; 189; 195 |

The target was to be no worse. It is **narrowly missed:** 0.8 is behind in each pair, in the two quiet ones by under 1 ms of p99 and 2-3% of CPU.

There was no time for 0.7.0's third round on one shop. The cores waited for their host for 0.1 and 69 s in 0.7.0's rounds, and for 0.1, 6.7 and 7.1 s in 0.8's. So the share is that of the first pair, the only quiet one.

| options | 0.7.0, a second | 0.8, a second | share | aim | 0.7.0, p99 | 0.8, p99 | 0.7.0, ms of CPU | 0.8, ms of CPU |
|---|---|---|---|---|---|---|---|---|
| `--deferred A` | 600; 570 | 560; 495; 463 | **93%** | 95%, **missed** | 105; 125 | 119; 134; 126 | 1.91; 2.31 | 2.12; 2.87; 3.21 |
| `--deferred C` | 510; 530 | 504; 468; 477 | 99% | 95%, met in that pair only | 120; 115 | 127; 128; 119 | 2.38; 2.87 | 2.27; 3.22; 3.28 |
| `--deferred --rtt 10 --tills 64 A` | 312; 306 | 310; 308; 309 | 99% | 95%, met | 249; 255 | 251; 247; 257 | 2.25; 2.98 | 2.46; 2.67; 2.85 |
| `--deferred --rtt 10 --tills 64 C` | 316; 229 | 315; 313; 309 | 100% | 95%, met | 303; 2,412 | 252; 254; 251 | 2.36; 5.29 | 2.47; 2.61; 2.70 |
| `batch` | 747; 586 | 741; 760; 772 | **99%** | 100%, **missed** in that pair only | 87; 113 | 90; 85; 86 | 0.48; 1.07 | 0.54; 0.70; 0.49 |
| `A` | 577; 218 | 589; 533; 581 | 102% | none | 114; 355 | 145; 199; 129 | 2.24; 5.54 | 2.35; 2.47; 2.37 |
| `--rtt 10 --tills 64 A` | 316; 173 | 53; 53; 56 | 17% | none | 471; 2,751 | 3,340; 2,970; 3,265 | 2.59; 5.99 | 4.49; 6.63; 4.68 |

- The distant tills' stall under a plain `BEGIN` is gone: no sale took over 273 ms.
- Nearby tills under a plain `BEGIN` were slower than 0.7.0's in every run. The host may explain the last two rounds, but these runs cannot show that.
- Under `BEGIN IMMEDIATE`, a distant sale waits 630-670 ms for locks, and 220-440 at the gate.
