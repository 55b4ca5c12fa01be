# The independent record of 0.7

A model that had written none of the product listed what the requirements and the manual promise. It recorded clients' requests while nodes and buckets failed under load, and checked the record against each promise.
It used the real programs as separate processes, and read some of the code to know where to aim.

The last record is of a release build of **98239805**, after the release's last fixes. Three runs at a time shared eight cores, so the nodes were short of CPU throughout, and no time here is a measurement.

**No record showed a lost commit, a wrong answer, a stale read or a gap in a feed.** The one find is a lag: [late subscribers of rows can fall further behind](#finds).

## The promises

The checks that are named are those of [the outside check](../tests/independent/README.md), which has the full list.

| promise | checked by |
|---|---|
| An acknowledged commit survives the loss of any or all nodes and disks. Any other appears whole or never. A resend gets the first LSN, and a refused commit never appears. | `acknowledged_commits_survive`, `refused_commits_never_appear`, `the_bucket_is_whole` |
| A volume has one history, in an order that agrees with real time. A commit is refused if and only if it conflicts, with a current head. | `history_is_linear`, `conflicts_follow_the_rules` |
| Transactions are serializable: of pages, in chained turns, and in SQL as batches or interactively. An id applies once. | `transactions_are_serial`, `sales_are_serial`, `replayed_transactions_are_serial`, `an_id_applies_once`, and the record of chains |
| A snapshot is exact on every node, and a read without an LSN is fresh. So is a 404. By default nobody reads an unsaved commit. | `snapshots_are_exact_and_fresh`, `queries_are_exact_and_fresh`, `plain_cashiers_see_only_saved_commits` |
| One machine that is paused with its clock does no harm. | `reads_are_fresh_though_a_clock_stops` |
| A feed of pages or rows skips nothing. It may lag, but is never stopped. Sinks and replicas have each row. | `feeds_are_ordered_and_exact`, `row_events_are_ordered_and_exact`, `open_feeds_never_starve`, and the record of late feeds |
| A consumer's cursors are kept, and retention passes none. | `cursors_are_kept_and_only_rise`, `retention_passes_no_cursor`, `workers_miss_nothing` |
| Without the bucket, or without two of three log buckets, no commit is acknowledged. | `no_acknowledgement_without_the_store`, `no_sale_without_the_store` |
| All of that holds while one log bucket is lost or wiped, and while the setting changes. Zones never affect an answer. | The same checks, in those runs |
| A running node answers within 10 s, with a documented error, and every node recovers. | `answers_come_in_time`, `errors_are_the_documented_ones`, `every_node_recovers` |
| A fork has its parent's state. A recovery has every commit and cursor from before its time, and its consumers can resume. | `forks_are_exact`, `a_recovery_is_a_prefix_of_each_history`, `recovered_consumers_can_resume`, and the record of backups |

## The runs of the outside check

All five had `--strain` and `--transact`. So they had zones, forks, consumers, a backup that was killed and paused, and a crowd on old bases.
Nodes were killed, paused, cut off and starved, had their clocks stopped, and came back with old, empty, corrupt or swapped disks. The runs with log buckets dealt only some of those faults.

| run | seed | faults of nodes | page commits | conflicts | commits in SQL | events of pages | checks passed |
|---|---|---|---|---|---|---|---|
| One bucket, 6 nodes, SQL, a retention of 2 s | 201 | 46 | 37,960 | 23,194 | 9,744 | 256,841 | all 82 |
| One bucket, 12 nodes with relays, tokens and TLS, beside the benchmark | 203 | 23 | 18,740 | 11,387 | | 165,387 | all 35 |
| `--log-buckets` on MinIO, SQL, that retention | 204 | 18 | 39,856 | 24,813 | 11,690 | 282,950 | all 82 |
| More faults of log buckets, on stand-ins, SQL, that retention | 202 | 19 | 47,114 | 29,536 | 14,765 | 343,170 | all 82 |
| The same on MinIO, beside the benchmark | 205 | 11 | 33,119 | 20,637 | | 251,118 | all 35 |

The last two used the script of [the check of log buckets](check-of-log-buckets.md), which dealt 28 faults of log buckets, each around one of a node. Buckets were killed, frozen, wiped and replaced, the log went to the main bucket and back, and the command was killed.
Only the stand-ins were also slowed, cut from single nodes, or lost answers.

In all, the checker judged 176,789 page commits, 130,134 reads and 58,492 row events. Of the verdicts on bases over 256 commits old, 67,213 were commits and 50,464 conflicts. Clocks stopped 16 times, with 1,155 reads around them.
The same set of runs had passed on 7d032676, with 147,651 commits.

## The other records

Their scripts are not in the repository.

| what | how | result |
|---|---|---|
| Chained turns | The program of [their own check](check-of-chained-turns.md), on this release's Rust client. Three runs had 93 faults and commands, with starved and killed sequencers and changes of lanes. One had its main bucket on MinIO. | 27,948 commits, of which 10,786 were chained. Each read the state before it, and was told the truth. |
| Late feeds | 129 subscribers of rows and pages, most of them late, on a cold edge that had one core. In one run it shared that with two busy processes, on MinIO. In one it had a cache of 32 MiB, and in one 300 tills kept it full. A node was killed in the first two. | 1.9 million events with no gap, and 1.1 million rows right. None waited over 17.2 s for a commit. |
| Backups that read again | 24 backups were paused 44 times for 15 to 45 s, while consumers moved on under a retention of 2 s. Nodes were killed 8 times. | 21 recoveries had all that they should, and each of 1,008 cursors could resume. Three backups had ended with an error before any generation. |

## The checkers can fail

- The outside check's tests falsify a true record for each check.
- In a copy of the binary, `Touches::add` was made to return at once, so that the conflict index stayed empty. `test_strains.py` then had 239 violations. So the crowd does reach the index.
- Two of three nodes were paused with their clocks, which the promises do not cover. Then 170 of 360 reads were stale, in all fifteen ways. So the clocks do stop.
- The record of chains failed with a changed LSN, a false conflict, a changed read and a missing commit. That of late feeds failed with dropped events, and that of backups with a later time.

## Finds

1. **Late subscribers of rows fall further behind on a core that stays full.** The backlog of twelve grew from 341,000 commits to 789,000 in 80 s, and was not gone 90 s after the sales had ended. Current subscribers lacked nothing.
   The promise allows a lag, but the pace was meant to shrink every backlog. It is [a known issue](late-feeds-pace.md#rows-on-a-core-that-stays-full).
2. **A single round of `backup` that is paused for long can fail** with "no answer", though the bucket is well. Eight of the 24 did. They exited with 1, so nothing is hidden.
3. **A narrow path to the log buckets stayed jammed.** Two early runs sent the nodes' requests to MinIO through proxies in one Python process, on a machine with a load of about 100. After a wipe, a sale got no answer but `unavailable` for 60 s, and the runs ended unjudged.
   A health request then took 5 s or more through a proxy, and about 10 ms directly. Without the proxies the same seed passed. So the rig was at fault, but the nodes' takeovers kept it full, and whether they would ease off on a thin real path was not studied.

One of the checks was wrong. It did not know [the deletion that follows a failed fork](loosened-tests.md#a-failed-fork-in-the-outside-check), and a second reader has accepted its replacement.

## Not covered

- More than one machine, the peak's load, Amazon S3 and S3 Express. Links were cut by proxies, and never lost single packets.
- The full outside check with its main bucket on MinIO. Only the records of chains and of late feeds had that.
- The times in the manual's table of failures, and how soon a lane leaves a starved hub. A starved node is excused from the 10 s. Starving was by pauses and by rivals on one core, and never by a quota.
- Erasing, upgrades, salvage, a bucket that is put back or damaged, a full disk, and a wrong time of day.
- The locks of concurrent SQL, beyond the serial order of its commits. [Another check](third-check-of-concurrent-sql.md) has those.
- Bases that are over 16 MiB of commits behind. Nothing counts how many verdicts came from the conflict index, or how many of the paused backups really read their source again.
