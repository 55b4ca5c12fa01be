# Judging a base that is far behind

## The problem

A commit with `reads` may have any base. In 0.1 the sequencer read the whole log from that base, to look for a
conflict and for an earlier copy. A writer with base 1, on a volume of 120,000 commits of 4,000 bytes, got
`outcome_unknown` after 8 s, four times in a row. Each resend began a scan of its own from LSN 1, and each scan
went on after its asker had gone. The manual says to resend until there is an answer, and none would ever come.

## Options

Only the last was built.

| option | why not |
|---|---|
| Let resends share one scan that keeps its progress. | It ends, but in a time that grows with the history. Kept as one part of the answer. |
| Refuse with `expired` when time runs out. | True, but not final: a writer in doubt stays in doubt. |
| Call every base that is more than some distance behind a conflict. | Simple and bounded. But a blind write to a fresh page, which the manual allows on any base, would stop working. And 0.1 did save such commits after their askers had gone, so a resend after an upgrade would be told `conflict` for a saved commit. |
| An index of ids in each segment. | A new section, incompressible, for every commit, and format 1 has none. It finds copies but not conflicts. |
| **Read 16 MiB, then skip by the page index.** | Chosen. |

Segments already hold every write as a row, sorted by page and LSN. So "the first commit after L that wrote page P"
is one look-up in each segment. That finds conflicts. It finds copies too, because a commit that writes a page
conflicts with itself: if a copy was saved, it is the first later writer of that page. A commit that was built on
others in its turn may come after that many writers, and no more.

## What the index cannot tell

- A commit that writes no page leaves no row, so its copy could be anywhere.
- A footprint of half a million pages costs a read of the whole volume.
- The deletion of an empty volume is in no section but the log.
- Each cut below the footprint's end costs a step, and there can be any number.

In those cases a commit beyond the first 16 MiB counts as a conflict. That is safe only if it is a function of the
history alone. A budget in seconds, or in memory weight, would let one sequencer refuse a copy for good and another
accept the next. So the 16 MiB have a weight of their own that no release may change, the scan in memory applies the
same rule, and a reused id counts only within them. A property test gives each history to a scan that skips and to
one that does not, and demands one verdict.

After such a conflict the scan still looks up one written page, so a large commit that 0.1 saved is found. One case
is left: a commit with no writes that 0.1 saved more than 16 MiB after its base, and that is resent after the upgrade,
is called a conflict. Finding it would take the unbounded scan.

Growth over a page that was read has no row either. It shows in the size before the next commit that the scan does
read, and a scan always reads the segments' last commit.

## Stopping

The scan is now a series of steps, and the sequencer decides after each whether anyone still waits. Copies of one
proposal wait for the same step. A copy waits 10 s or until its link closes: 2 s longer than its node does, so that
a prompt resend finds the scan where it was. A client that hangs up is not noticed sooner, as no message says so.
Only the first step has the priority of live reads.

## Result

Two nodes, a store at 20-80 ms, a 64 MiB cache, commits of 4,000 bytes, base 1. One run each, on a shared machine
at a load of 30 to 60, at commit 3c6cb4b.

| build | commits since the base | stale writers | answer |
|---|---|---|---|
| 0.1 | 120,000 | 1 | none in 25 s |
| now | 30,000 | 1 | an LSN in 0.70 s |
| now | 120,000 | 1 | an LSN in 0.64 s |
| now | 120,000 | 64 | LSNs in 0.85 s at most |

The parts were not measured apart. `scans::a_longer_history_costs_no_more_reads` holds the number of commits read
constant as the history grows.
