# Winning the p99 back, and what is left of the CPU

[The new path](commit-path.md) saved CPU, but at the peak its p99 was [84.4 ms against 0.4's 80.7](speed-of-0.5.md), and in SQL 96 against 89.

## Finding the cause

A model of the pipeline alone, with puts of 20 to 80 ms, gave these medians and p99s. It has no CPU or network time.

| lane | gap, ms | carrying 4 KiB a commit | 8 KiB | all |
|---|---|---|---|---|
| 7,500 page commits a second | 7.4 | 44.4; 74.2 | 43.7; 72.6 | 43.8; 72.7 |
| the same | 6.8 | 43.4; 72.0 | 42.8; 70.7 | 42.8; 70.5 |
| 3,000 | 13.5 | 51.5; 83.9 | 51.4; 83.4 | 51.4; 83.4 |
| 2,100 commits of 2.5 KB | 13.5 | 53.2; 86.7 | 51.3; 84.4 | 51.1; 84.4 |

So the puts, which we had suspected first, explained 2 ms, and 9 ms lay elsewhere. A throw-away build then logged the time at nine points for one commit in 64.
It already carried 10 KiB a commit, and made up for late timers. Each column is one run of `--scale 1 --warmup 24 --seconds 8.2` on a quiet machine of 32 cores, with no failed sale or wrong answer.

| means, ms | as it was | **no pause** | sessions never leave the loop | they leave at 30% busy | that, and no pause |
|---|---|---|---|---|---|
| begin, until the pages are read | 3.03 | 1.18 | 2.23 | 1.81 | 1.24 |
| to the node | 0.86 | 0.39 | 0.64 | 0.62 | 0.46 |
| to the sequencer | 1.00 | 0.38 | 0.95 | 0.64 | 0.34 |
| until its slot is packed | 4.39 | 4.15 | 4.24 | 4.11 | 4.13 |
| until it is durable | 42.9 | 42.6 | 42.5 | 42.0 | 42.1 |
| back to the client | 3.27 | 2.19 | 2.81 | 2.42 | 2.16 |
| **p99** | 89.8 | **80.2** | 86.6 | 81.3 | 79.5 |
| on contended volumes | 131 | 85 | 132 | 98 | 84 |
| nodes' CPU a commit, µs | 208 | 178 | 163 | 198 | 211 |

The host kept the first run waiting over twice as long as the others, so that run overstates the difference.

**The loop's pause of 400 µs was the cause.** Tokio calls the hook that paused before it asks which sockets are ready. So a loop that was 80% busy slept with work waiting.
The pause is deleted. It had saved CPU where the loop has time: at `--scale 0.5 --latency 3-8`, 214 µs with it and 259 without, at p99s of 15.5 and 14.2 ms. Those runs had 6 and 7 lanes.

That bucket's aim of 10 ms is out of reach at 500 puts a second. The model alone gives 9.6, and the stand-in's timers make a put take up to 9.1 ms and not 8.

## Hedging more

- **10 KiB a commit on every lane** filled thin hubs sooner. In the simulator's rush, the worst second's p99 over eight seeds was 240 to 914 ms with 4 KiB, and 314 to 1,359 with 10.
  A quiet lane gains only 0.5 ms from it. So the room is 8 KiB on a busy lane and 4 on a quiet one, and three usual commits at least, up to 8 KiB.
- **Making up for each late timer** was built. A gap that is 7% shorter on a busy lane does the same with one constant.
- **Packets called for a third lane** from 6,450 commits a second, which a tenth of the peak reaches by chance. The share of a lane is now rounded, and not rounded up.

While the first two applied to all lanes, `half_the_bytes_by_loss` failed on two of three builds, with 0.58 and 0.42 against 0.8. In those runs almost no put ended for seconds, and those that did had 0.7 MB.
Probably late slots, which carry every batch, kept the link full themselves. [It has long missed on some seeds](admission.md), and **that weakness is not cured**.
`each_takeover_makes_the_next_wait_longer_until_the_lane_has_been_calm` failed on one of those builds, and was not traced. Both pass now that quiet lanes of small commits put as before.

## CPU

Two builds ran side by side on eight cores of a busy machine, once for each figure. *Dense* is `--scale 0.12 --nodes 2`, and *thin* is `--scale 0.025 --nodes 24`.

| µs a commit | dense | thin | kept? |
|---|---|---|---|
| Full link-time optimisation, in one unit | 134 to 130 | 880 to 798; 803 to 761 | No. Its last step has one core, and the build took 17 minutes on that machine. |
| One unit for each crate alone | | 803 to 781 | No. |
| mimalloc without our stacks of free blocks | 160 to 162 | 871 to 896 | The stacks stay, for 1 to 3%. One pair at the peak, below, was too noisy to tell. |
| Names of up to 36 bytes inline, with their shard. The profile gave names 6% of the loop. | 180 to 180; 171 to 169 | 871 to 863 | No. |

**Fewer relay frames** were built too. Two thirds of a hot volume's followers have no feed of it, and got a frame every 120 ms in place of 40. By arithmetic that saves a thin node 6%.
But a staler replica needs longer excerpts: in the simulator a hub sent 8.9-9.9 MB/s in place of 7.7-8.5, and hubs fill first. It was taken back, and not timed again after excerpts were merged. aafcd3aa has it.

At `--nodes 200 --scale 0.25` on the quiet machine a commit took 812 µs and seven sleeps, at a p99 of 89 ms. The aim is 350. By arithmetic, about five of those sleeps are a commit's own calls and answers.
The rest are followers' copies, which can only be made fewer by delaying feeds.

Not built:

- **A profile-guided build.** The profile would have to be committed, and goes stale with each change of the code or the compiler.
- **Fewer heartbeats on idle framed connections.** The benchmark has few. A node with a connection for each of 140 tills would wake 280 times a second for them.
- **Writing pages from where they lie.** That copy is 2% of the profile.

`--http` is the one face that is dearer than in 0.4: 804 µs against 712, with the new build at a disadvantage of no link-time optimisation. Each request now crosses from the pool to the loop.
Base64 had 6% of that profile, and now uses vector instructions. A later pair gave 647 against 606, but both were overloaded. `--tls` gave 184 against 248.

## The result

One run each of 6936c121, with the logging compiled in and off. **This time the host kept the machine waiting**, for the seconds in the last column; in the runs above that was 2 to 8.
So the peak's 80.2 ms is not confirmed for the code as it stands. No run in the table had a failed sale or a wrong answer.

| | p50; p99, ms | commits a write | lanes | nodes' CPU, µs | waited, s |
|---|---|---|---|---|---|
| `--scale 1` | 54.1; 90.6 | 52.4 | 8 | 228 | 32 |
| the same without the allocator's stacks | 56.7; 106.6 | 52.8 | 8 | 209 | 72 |
| `--scale 0.1` | 55.3; 87.4 | 35.0 | 2 | 294 | 0 |
| again | 55.6; 88.4 | 35.2 | 2 | 281 | 2 |
| 1,500 shops in SQL, at 3.5 KB a sale to the bucket | 60.2; 95.2 | 19.3 | 4 | 1,336 | 142 |

`--scale 2.5 --pages 64 --warmup 24` collapsed in its ramp, and was stopped by its time limit. It saved 86,000 a second at most, and over 360,000 sales failed.
It made 100 to 300 writes a second, so it was probably still on its first lane or two. Why the planner added none in time was not traced: that ramp lasts 8 s at most.
With the default warm-up [the lanes come in time, and the load is still not held](speed-of-0.5.md#two-and-a-half-times-the-peak).

## Fewer moves

After a restart, the lanes that one node had taken left it one every three seconds, each with its pause. They now leave together.

On 400 nodes the planner moved 12 lanes in 135 s. The hubs that it shunned were really slow, but each for seconds, and then others were. From the fourth shunned hub on, each takes eight seconds more of evidence.
A first version asked for more from the second on, and was too slow for the tests with three starved hubs. Both changes have only the planner's tests and the simulator's.

## Less code

A cached begin no longer has a path of its own. A session polls each call as it takes it, so it is still answered inside the read.

Abandoned requests and new keys for a flush now take their times and sizes from the schedule of repeats, and four constants are gone.
The flush triggers, the bucket's queues and the rules of placement keep signals of their own, so they are not merged.
