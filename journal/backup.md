# A backup beside running nodes

Until 0.5 a copy needed every node stopped. Five of six plain copies of a live bucket were damaged, because a copy that takes 20 s mixes manifests with
segments that merges have replaced. So a lost bucket lost everything since the shops last closed. The [manual](../docs/backup.md) has the result.

## What to copy

No transaction crosses volumes, so a copy is consistent if each volume is a prefix of its history. A shard's list of segments is such a prefix, and its objects never change.

| option | verdict |
|---|---|
| The bucket's versioning, and a copy as of one time | It worked four times of four, but does not survive the bucket. |
| Segments only | The first plan. A commit waits 2 to 8 s for its flush, and for ever if its nodes die. A single backup would exit 0 without it, and the lag could only be guessed. |
| Segments, and the slots as they are | Brings fences, epochs and moves into the backup, and each commit up to eight times. |
| Segments, and the log's tail as a quarantine | Cheaper to write, but every reader of a generation would need a second case. |
| **Segments, and the tail as one more segment** | A generation is 64 plain histories, and the lag is just the age of its round's start. |

The round reads logs and then manifests, with the code that `verify` had for that. Most rounds skim the slots and list no shard's folder. The first, one each minute, and any after a fault do the whole audit,
since a manifest that was put back is whole by itself. The tail's key is a hash of its bytes, so a dead cluster is not copied again each round.

The price is that the tail is read and stored twice, once from the log and once as the cluster's own segment. Each tier of merges is copied too. After a minute at 15,000 commits a second the backup
held 2.2 GB for a cluster of 1.0. That is why generations are thinned after an hour. Unfinished merges are copied as they grow, or a large one would arrive all at once and stop the rounds for minutes.

## A damaged source

Checksums pass a source that was put back, and one that then grew past the backup again. So each round looks up every volume's last saved LSN in the new segments, and compares the checksum.
Those segments have just been copied and are in memory, so this costs no request. A full `verify` of each new segment would catch more, but a large merge would then hold up a round.

**A wrong guess:** that the frames' checksums are enough for an upload. The test that cuts each object after its first frame got a backup with exit code 0.
An upload has no index, so its length now comes from the segment's shortcuts, or from the commit. In the backup every object has one more checksum, over its key and all its bytes.

Still unnoticed: an upload that is replaced by another sound one before it is first copied, and one cut at a frame in a part with over 32,768 shortcuts. `verify` on the recovered cluster finds both. Since 0.6 the backup notices [the one](bugs/replaced-object-is-served.md) and [the other](bugs/backup-takes-a-cut-upload.md).

## Two backups, and deleting

A lease would make a restarted backup wait, and a paused one could still delete. Instead generation N + 1 is created only if absent, and the loser reads the source again. A sweep lists the backup *before*
its round reads the source, and deletes only listed objects that no kept generation needs. That also takes what a killed backup left, which "objects of expired generations" would not.

It rests on the source never taking an object back. A source that is put back to a state with the same heads and older segments breaks that. If a second backup sweeps at that moment, a generation may
lack an object until the next sweep's listing has it copied again. Not seen; found by reading. [Such a source is refused now](bugs/sweep-takes-what-a-put-back-needs.md).

A number can be free because its generation has expired, so the writer lists the generations after its put. The test on real processes passed without that check, as the paused put had timed out. A unit test holds it now.

## Recovery

Checking the whole backup first would read it twice. So it checks while it copies, and deletes its objects again on damage. The marker that makes this safe began at the top of the prefix.
A node could then have set the prefix up beside it, and the clean-up would have deleted that node's segments. Under `shards/` it counts as data, and keeps nodes out.

## `verify`

It read an upload three times and a segment twice, mostly one range after another, with all shards on one thread. Now each object is read once, whole and ahead, and 16 shards run on tasks of their own.
Two checks had to change for that. A row that refers to an uploaded whole page is compared by its reference, and a large inline commit is hashed from the rows as they pass. The three changes were not timed apart.

## Measured

One machine of 32 cores, shared with builds and tests, so each figure has its load average. Both buckets were MinIO in memory, each behind the stand-in at 20-80 ms.

| what | load | result |
|---|---|---|
| `--follow` beside `bench --scale 0.25` on 8 nodes, 50 s, four runs | 59-135 | At most 8.9, 9.9, 10.1 and 11.0 s behind. 10-15 s of CPU in a run, and up to 1.2 GB of memory. About a third more reads of the source. |
| The same at `--scale 0.02 --bulk 2` for 270 s, with a retention of 45 s and `--keep 40s` | 145 | At most 8.4 s behind, through merges, passes of retention and sweeps, with no warning. The recovered cluster had all 319,127 commits. |
| Sales' p99 at `--scale 0.25` on 4 nodes, 40 s. The cluster, its MinIO and the generator had 16 cores, and the backup others. | 105-120 | 91.0 ms without it, and 95.3 with it, at most 7.4 s behind. One pair. |
| The same on 8 cores | 84-135 | Overloaded even without it. One pair lost sales both ways. The other had 269 ms without it and 10 s with it, so a store that has no CPU to spare for the backup's reads does cost sales. |
| The same on 8 cores, with the stand-in in place of the cluster's MinIO | 80-112 | 92.2, 94.0 and 91.1 ms without it; 92.5, 91.3 and 95.4 with it. An earlier pair, while compilers still took those cores, had 115 and 563. |
| 20 destructions after 20-50 s, four at a time, debug build | 80-100 | All passed. The oldest lost commit was 1.1 to 6.6 s old. Two backups ran, so one was nearly always up. |
| A first backup of 10 GiB, which was 80 imports of random bytes | 127 | 13.1 s |
| From `recover` to the first commit on those, twice | 103, 89 | 11.4 and 6.1 s. `rclone copy --transfers 32` took 11.3 and 6.5 s just before each. |
| `verify` of those | 101, 84 | 7.2 and 3.8 s, or 1,500 and 2,900 MB/s |
| `verify` of 978 MB of page commits | 100 | 2.0 s, or 480 MB/s |
| `verify` of 310 MB in 600 objects | 160 | 2.5 s, against 16.4 s before. Round trips take about 2 s whatever the size. |

Not measured: a backup of more than five minutes, thousands of named consumers (each round reads every one that has changed), SQL shops, and Amazon S3.
