# Checks of release 0.4

All ran on one machine of 32 cores.

## Memory

Twenty scripts that give a node `--memory`, most of them 1 GiB, ran against 2b9b45d. A watcher read each node's peak resident size from the kernel every 20 ms,
and would have killed it at a quarter past its `--memory`. That stood in for a cgroup, which was not used. No node died, and the highest peak of a node with 1 GiB was 340 MiB.

## Tests that 0.3 had loosened

| test | now |
|---|---|
| The replica's log need only be under 1 MiB after a long read | It must be empty again. |
| The probe for evicted pages moved to other pages | Left. It only shows that the scan was larger than the cache, and any page will do for that. |
| A relay may be killed three times | Left. Every kill is judged in full, and another follows only if the last hit no follower. |
| `--retention` with `--extension` crashed the outside check | Mended, and CI runs it. |

## Planted faults

All 43 were run, on 209e3cd and 8ada3bf. One no longer compiled, and was mended. Seeds caught 41, the slowest at seed 3031. Two were not caught in 5,000 seeds, though both had been when the simulator was new:

- `accept-a-provisional-base-of-another-tenure` fails a test of the sequencer. By reading, a base's checksum now hides it from the seeds.
- `refuse-a-resend-at-once` failed none of the simulator's or the sequencer's tests. It now fails a new one, `a_resend_waits_for_a_turn_that_would_refuse_a_first_sending`.

For a while a fault that named a test was not tried against the seeds at all. The script now tries the seeds first, and then the test.

With that script, all 43 ran again on e3a11ba, and all compiled. Seeds caught 40, the slowest at seed 4517, and the two above failed their tests.
`claim-without-confirming-the-walk` was no longer caught in 5,000 seeds. It fails `a_fence_that_lands_in_a_collected_slot_takes_nothing`, which it now names.

## The slow tests

The ignored tests of the simulator and the models ran once each, on 19aaca7. No answer was wrong.

| test | result |
|---|---|
| `one_lane_at_the_peak`, `capped_hubs`, `overlap_keeps_its_promises_with_a_longer_reach` | Passed. |
| `a_tenth_is_cut_off_from_everything` | Passed. The longest sale on a healthy node took 1.2 s. |
| `a_tenth_is_cut_off_from_its_peers` | **Missed** only its reads: 7,405 a second, against 215 usually. The 40 nodes reach their lanes through the bucket. The longest sale on a healthy node took 1.6 s. [Three attempts](bugs/crowd-waits-at-the-inbox.md) failed. |
| `half_the_bytes_by_loss_on_400_nodes` | **Missed:** 85% of ordinary sales were saved, against 99%. |
| `half_the_packets_by_delay_on_400_nodes` | **Missed:** it kept 0.58 of what the link could carry, against 0.8. |
| `steady_on_100_nodes` | **Missed:** hot volumes' p99 was 179 ms, against 150. No sale failed. |
| `every_scenario_on_400_nodes` | **Not finished.** It was stopped after 14 simulated seconds, which took 9 minutes and 21 GB. |

The four that miss are now expected to fail, [each below a ceiling](bugs/load-tests-that-miss.md#expected-failures-that-hid-other-failures). On both full links the excess was refused, and the usual p99 was back after 2 s.
Keeping 80% of a link for light volumes in place of half saved 98.8% of their sales, but kept only 0.79 of the link. With packets further apart as well, the other test kept 0.52. Neither change was kept.

In place of the last test, its six scenarios ran with `--scale 0.04 --min-lanes 10 --warmup 9 --seconds 5`. Four met every target.
`capped-hubs` had a p99 of 190 ms afterwards, against 117. `steady` made 3 commits a write, as so small a trade cannot make 35.

## Upgrades

An independent test, by a model, followed the manual's steps from each of 0.1, 0.2 and 0.3 to 2b9b45d, on MinIO and on the stand-in: the upgrade, a copy, putting it back, and the way back.
The buckets had 9,000 to 20,000 commits, three lanes, a retention, consumers, tokens, deleted volumes and killed nodes. Each opened whole, and the old and the new `verify` agreed.
Each release's Python package, extension and commands got right answers from the new nodes while those were killed. It found five bugs, which have their own entries.

## The record

Another checked its record of clients' requests against the promises on 2b9b45d: 17 runs on 3, 4 and 14 nodes, with 126,603 commits and 1,077 faults. No commit was lost, and no read was wrong.
It found sales that applied twice after [a resent `COMMIT`](bugs/commit-sent-twice-called-unsaved.md) or [a lapsed id](bugs/lapsed-id.md). It could not judge the limit of 10 s on 14 nodes, as its proxy stalled.

On 8f79e48, the outside check ran for 150 s on 3 nodes and on 14, with SQL, rows, sinks, every fault and a retention of 2 s. All 61 of its checks passed, on one seed each.
None of 20,000 fresh seeds of the simulator failed. Buckets of 1,200 commits from 0.1, 0.2 and 0.3, whose nodes were killed, passed `verify` and gave the same exports, and each release's `restore` was right on the new nodes.

## The main job

On 8f79e48, one run each, with no failed sale and no wrong answer: `fencepost bench --scale 0.25` saved 15,146 commits a second at a p99 of 84 ms, and
`--scenario stores --sql-over-http --rows` saved 949 at 91 ms.

On the same build, [the 6,000 consumers](many-consumers.md) had all saved after 6.5 s, and missed no commit. None of 30,565 sales failed, and the largest node took 427 of its 1,024 MiB.
