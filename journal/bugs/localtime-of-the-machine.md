# One LSN gave different takings on two nodes, through `localtime`

- **Found by:** a reading of other projects' bug reports, by a model.
- **How it showed:** With one node in UTC and one in Japan's zone, a day's takings at one LSN were 350 and 100. Four sales in one second were stamped nine hours apart.
- **Cause:** SQLite asks the C library, which goes by the machine of whichever node runs the statement.
- **Fix:** The zone is a setting in the bucket, and the nodes' SQLite asks for that. While it is unset, a node outside UTC refuses.
- **Tests:** `test_sql_time_zone.py`.
- **Cost:** Each node reads one more object every 5 s. A node that has not reached the bucket for 20 s refuses local times.

## Choices

| choice | why |
|---|---|
| Not UTC for everybody | A cluster in London that uses `localtime` would have begun to stamp its sales an hour off, in silence. |
| The object holds the rules, and not only the name | Machines and releases have different copies of the database of zones, which would be the same bug again. |
| An object of its own | Nodes already read the identity that often. But 0.6 drops a field that it does not know when it rotates the secret, and the zone must be set before an upgrade. |
| A lease, and a command that waits it out | A node that was paused or cut off would otherwise go on with the old zone. Nodes can still differ while the command runs. |

A machine that is paused together with its clock, across a whole change of the zone, can use the old one for up to 5 s after it wakes.

## What else a node's machine can change

| candidate | verdict |
|---|---|
| The locale | None. SQLite folds only ASCII, with its own tables, and prints and parses numbers itself. |
| `long double` | None. This SQLite no longer uses it. |
| Compile options | None. Each node runs the SQLite that is built into the program. |
| The time, and random numbers | They are not meant to be the same twice. |
| Indexes, generated columns and so the rows' decoder | SQLite refuses `localtime` in them. |
| Memory and time | They decide whether a statement is refused, and never its result. |
| **The mathematical functions** | **They differed.** |

glibc picks its routines by the processor. We computed each function of 200,000 numbers from 0.01 to 20, once as usual and once with `GLIBC_TUNABLES=glibc.cpu.hwcaps=-FMA,-AVX2,-FMA4`.
The results differed 147 times for `exp`, 143 for `sinh`, 122 for `sin`, 119 for `cos`, 45 for `atan`, under 6 for `log`, `log10` and `tan`, and never for `sqrt`.

Nodes now have [one implementation](../portable-mathematics.md).

## The finder's script

It passes only if both nodes answer or both refuse. So it fails on this remedy, in which the node in UTC answers and the other refuses. To refuse in UTC too would break every program whose nodes are in UTC, and those never had a wrong answer.
`test_without_the_setting_only_a_node_in_utc_answers` stands in its place.

## Two faults of the first fix

A review by a model found that the patch still called `gmtime_r`. glibc takes leap seconds off its result on a machine with a zone such as `right/UTC`, so that node's times were 27 s early. SQLite's own calendar now does that step.

Its test then found a node that never started. If a zone's file has no rule for the future, `jiff` repeats the last transition without end, and the check for UTC walked all transitions. It now stops after 1,000.
`test_a_machine_that_counts_leap_seconds_gives_the_same_times` covers both.
