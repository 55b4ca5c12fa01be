# An independent check of log buckets

A model that had written none of [the log on two of three buckets](log-buckets.md) tried to break it, at c8d948f0, with the real program as separate processes.
It had the requirements, the promises and that entry, and read the code of the commands for leads. The machine was very busy, so the times below are rough.

**No record of clients' requests showed a broken promise.** The losses and wrong answers are all in what an operator does around the log.
[The entry](log-buckets.md#after-the-check) says what became of them.

## Finds, worst first

| | what was done | what happened |
|---|---|---|
| 1 | One cluster's log buckets were emptied, and given to a second. Then the first got `--salvage`. | **It deleted the second's slots.** Five acknowledged commits were gone, their volume was a 404, and `verify` called the bucket whole. Emptying a former bucket looks at no identity. The same on MinIO. |
| 2 | `--salvage --gone` named addresses at which nodes were running. No bucket had failed. | **201 acknowledged commits were lost,** with exit code 0 and a whole `verify`. Another run failed, and left `verify` saying `damaged`. `--gone` also lets a switch pass a running node that has just refused, and ends the wait for lanes to move. The manual says that such a node stays listed. |
| 3 | `--salvage` cut one lane before a parent's state, and kept its fork in another lane. New commits took that LSN. | **Eight forks read the new history's pages,** with 200, on every node. `verify` says `damaged`, but `backup` exits with 0. |
| 4 | A log bucket was replaced, and carried out an earlier put afterwards. Then came `erase`. | **It exited with 0, and the bytes were still there** a minute later. A former bucket is forgotten as soon as one listing is empty. |
| 5 | A node started on a copy of the main bucket that had kept its dates, as a snapshot of the server's disk does. | **It wrote to the original's log buckets,** and the original then answered `damaged`. The same on MinIO. |
| 6 | `--main` ran while no node did, and its advice was followed. | It says of each bucket to "destroy that bucket and name it with --lost", though a lane still has its only slots there. `--lost` accepts that, and five commits were lost. |
| 7 | One bucket was named with two prefixes, and two spellings of its endpoint: a trailing slash, or `localhost`. | It was accepted as two. The loss of that one server made the lane `damaged`. |
| 8 | A successor took over 2 s to read the log, after a wipe. | Its epoch opened on the old buckets, four times of four. Under load on MinIO, one lane had no bucket to spare for over 60 s and five epochs. The likely cause is that `next_buckets` gives the setting only to the first try of a claim. |
| 9 | A node's file gave a bucket the endpoint of another server. | The node confirmed its access, then called the bucket wiped, and put its slots on that other server. |
| 10 | A node's file had a wrong key, and was mended. | The node refused until it was restarted. One with wrong keys for all three starts, is ready, and becomes the standby. A failover then takes 5 s, with 503s. |
| 11 | Two buckets were wiped under running nodes. | With every lane `damaged`, the command shows three that are `whole`, and exits with 0. `verify` advises a backup, and nothing names `--salvage`. |
| 12 | Only the main bucket was frozen. | Commits were refused after 7.5 s, since each node "cannot read its object store". The entry says that they go on until too much waits for compaction. |
| 13 | The one bucket that was left had missed a slot, and held 200 later commits. | `--salvage` said that it keeps one commit, and deleted the 200 without a word. It has no dry run. |

Smaller ones:

- Replacing a bucket that is dead takes the command over a minute, in silence, though the lane has moved within seconds.
- A misspelt variable in the file is ignored. A log bucket may be another prefix of the main bucket, with which it would be lost.
- A node that is started on a log bucket says that `identity` is damaged. A missing log bucket gets the advice to "correct --store".
- `dev --dir` without `--log-buckets`, on a folder that had them, fails with a message about `--log-access`.

## The records

They were made and judged by `tests/independent`, with four nodes and a backup that followed. Most rounds joined one of its faults of nodes with one of these:

- One log bucket was killed, frozen, slow, cut off from some nodes, or wiped. Or it lost answers, or carried out puts late. Some wipes came while another bucket lacked slots.
- Two were killed or frozen, or the main bucket was down together with one.
- A sequencer was frozen through a takeover and a wipe, while its successor could not reach the third bucket.
- A bucket was replaced, alive or dead, or the log went to the main bucket and back. Or the command was killed half way.

| log buckets | with | rounds | commits in the history | events | checks, all passed |
|---|---|---|---|---|---|
| Stand-in | a debug build | 30 | 7,353 | 28,012 | 31 |
| Stand-in | a retention of 2 s | 33 | 11,037 | 40,356 | 31 |
| Stand-in | only wipes and frozen sequencers | 23 | 13,974 | 54,495 | 31 |
| Stand-in | SQL, sinks and migrations | 22 | 6,739 | 25,752 | 78 |
| Stand-in | the benchmark at a fiftieth of the peak | 18 | 4,586 | 17,517 | 31 |
| MinIO | a debug build | 17 | 5,208 | 20,129 | 31 |
| MinIO | a retention of 2 s | 17 | 6,805 | 25,448 | 31 |
| None | the usual faults | 34 | 7,589 | 31,831 | 31 |

**The checker can fail.** When all three buckets were put back by 2 s, which is outside the assumptions, 12 checks failed, and `acknowledged_commits_survive` had 291 violations.

Some runs are not in the table:

- A record on MinIO with only wipes was ended by find 8, and was neither judged nor repeated.
- The first two were stopped, as the harness did not pass `--gone` for nodes that had lost their disks.
- The first record with SQL failed four checks. Two saw commits while two buckets were down, 3 s after a switch for which the command had not waited (find 2), so the lanes had probably not moved yet.
  A sink had started during an outage of the main bucket that the harness had not noted. Another ended by SIGHUP while it was frozen, most likely from the tester's shell.
  The harness was changed to wait for the lanes, to note that outage and to have a session of its own, and the same seed then passed. Nobody else has read that change.

## What else held

- Wrong counts, a repeated URL, another cluster's bucket, the main prefix, a backup's prefix, a dead bucket and one that ignores conditions are refused. So is a node without the file. CRLF and a byte order mark work.
- A rolling upgrade from 0.6, `--finish` and a switch straight after it kept all 1,389 commits through a kill of all nodes and a wipe. Before `--finish` the switch is refused.
- `erase` fails while a bucket is down, and names it once the history has been dropped. After its return, no bucket had the bytes.
- A batch in only one bucket reached no backup in five tries. Twice the backup said that it could not tell.
- A recovery has its log in its main bucket. A copy with new dates is refused by a node and five commands, and its `--salvage` wrote to no log bucket.
- Two wipes gave `damaged`, and never a shorter history. After `--salvage`, a consumer that was ahead got `diverged`. A `--salvage` that was killed and run again lost nothing, in four rounds.
- A corrupt slot in each bucket in turn, a corrupt identity, and a MinIO that came back without its bucket cost no commit.
- With one bucket frozen for 90 s at 900 commits a second, the longest commit took 70 ms, and the sequencer grew from 108 to 193 MiB.

## Not tried

The targets for speed, the peak, more than four nodes, tokens and TLS, a machine that is paused with its clock, and S3 Express.
In the records the main bucket was always the stand-in, and MinIO had no slow, lost or late answers. Only the scripts for single cases had all buckets on MinIO.
