# The outside check of release 0.5

A model that wrote none of the features extended [the outside check](../tests/independent/README.md), and ran it on the release build of a2ec354d.

## What was added

The check knew nothing of the sinks to Kafka and a web hook, feeds of forks, SQL in the past, `sql --prefix`, `migrate --dry-run` or `parts=true`. With those it has 78 checks, for 67.
CI's longer run took 155 s, beside 147 s without them. Each new check catches a falsified record. Four faults were also planted in the product, and each failed its check:
a cursor that moves before the target confirms, a prefix read one LSN back, wrongly numbered parts, and a dry run that leaves its forks.

The check of forks had been written along with the feature. It passed a recovery that lacked every fork, and a deletion that nobody had sent. Both now fail it.

The new clients found [a worker that exited](bugs/idle-worker-could-not-resume.md) in their first run. A review found [a stale read beside open blobs](bugs/exclusive-mode-inside-a-read.md). Both are fixed.

One trial failed because a frozen sink died of SIGHUP. The shell that had started the run ended just then, and a frozen `sleep` dies the same way. So keep that shell until the run ends.

## The final runs

Each had tokens and TLS, a fresh seed and at least 120 s of faults, on a busy machine. Each ran once, and passed all 78 checks.

| | seed | faults | commits of pages | saved in the shops | messages to Kafka and the hook |
|---|---|---|---|---|---|
| 3 nodes, beside the benchmark | 9101 | 27 | 7,922 | 3,807 | 166,622 |
| 14 nodes | 9103 | 23 | 6,732 | 2,499 | 89,755 |
| 4 nodes, with a retention of 2 s | 9102 | 33 | 8,325 | 5,117 | 123,710 |

Those runs do not aim at a home that changes places with its standby. So 24 tills sold without ids for 4 minutes, while the home stuttered and 7 nodes were killed.
Each of 38,838 acknowledged sales was there once, and no refused one. Only two changes of place were seen, so that path has had little trial.

## The scripts of earlier bugs

Of 216 scripts that show earlier bugs on real processes, 195 passed, and 42 of the 44 from release 0.2. All 23 failures were there before the last day's changes.

| scripts | why they fail |
|---|---|
| 3 | A local SQLite file does the same. |
| 1 | It deletes the only copy of the newest commits, and kills every node that saw them. |
| 1 | It rules out refusing a commit that is sent again with another base. |
| 3 | An index or a default that versions of SQLite read differently is now refused, or left to the nodes. |
| 15 | They rest on something that changed: bare ids, unsaved commits by default, a pipe that saves cursors, one event for a commit, a status, a frame or a module's name. Adapted copies of all 15 passed. |

Two of the copies at first took two teas for one, which looked like a sale that applied twice. Notes on the commits showed two different sales:
the second till now waits for the first one's commit, which therefore is not lost. With `/unsaved` the race is back, the late `COMMIT` gets `ALREADY_SAVED`, and one tea goes.

## Not shown

Kafka was librdkafka's mock. All nodes were on one machine, with the stand-in as their bucket. The two fixes and the new checks had no second reader.
