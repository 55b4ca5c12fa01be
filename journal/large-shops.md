# Shops of 32 GiB

## The problem

A busy shop fills 2 GiB with ten million baskets, and every sale then failed without a warning. Format 6 has [room for 1 TiB](wide-writes.md). But several structures grew with a volume's size, and clients of 0.6 assume that no page lies past 2 GiB.

## Who checks the limit

The node that sends a proposal checks it against the format that it writes. That must be the sender, since a sequencer of 0.6 cannot even decode a wide write.
The sequencer does not check the format again. A sender that writes format 6 proves that the upgrade is finished, and a sequencer that has not heard so yet would refuse sales with the advice to finish it.
So for a few seconds a slot of format 5 can hold a wide write. Every reader of 0.7 decodes it, and 0.6 already refuses the bucket.

## Clients of 0.6

We expected them only to fail on a large volume. Reading their code showed two ways to a wrong answer:

- The Rust client leaves reads past 2 GiB out when it confirms a transaction that only read.
- The Python client leaves out the read of the volume's size, once that is 2 GiB. A transaction that depends on the size would then miss a writer who grows the volume.

| option | verdict |
|---|---|
| Add the missing reads to each commit on the node | A commit's digest covers its reads. The same commit, sent again outside its session, would then look like another one with the same id. |
| Refuse at `Finish` | A `Finish` that is lost is sent again as a plain commit, which passes the check. |
| **Refuse the attempt, unless `Begin` sets `wide`** | Chosen. A confirmation has no digest, so there the node also adds every page past 2 GiB. |

A scan of 32 GiB would list eight million reads. So reads past 2 GiB travel as runs, and more than 65,536 runs become one that covers them all. Earlier pages stay single, as a node of 0.6 ignores runs.

## What grew with the size

These sizes are computed for a volume at the limit.

| structure | before | now |
|---|---|---|
| The age of each page, in each replica | 32 MiB after one write to the last page | A map of the pages that changed. An upload or a cut starts it again. |
| A checkpoint of the disk cache | It visited every page, and held 64 MiB. | It visits the groups in use. Its file keeps the layout of 0.6, with one byte for each absent page, so caches survive an upgrade and the way back. |
| A feed's plan of a large commit | 32 MiB of page numbers for each feed | Steps are made as they are taken. |
| An upload's layout | A feed decoded it for every 256 KiB that it read, which takes time by the square of the size. | A node keeps the last eight large ones, at 5 MiB each. |

Some commands still hold a few bytes for each page: an import's check, `verify`, and a feed of rows that compares two whole states. `verify --records` and `erase` also make a temporary copy of some shops.

## Warming

A pass used to start at a volume's end, and stop when the caches were full. For a shop that is larger than the caches, that fills them with old receipts, and leaves no room to warm any other shop.

Our first rule gave such a shop no chunks at all. But a chunk costs little more than a page, and an index that was built at once lies in few chunks.
The second rule let its misses bring chunks while memory was half empty. That left a large disk cache unused, which a test of a small disk showed. Now memory and the disk count together.

## The fullest shops

A lane may hold a million volumes, so nothing may scan them each second. Each shard keeps its volumes of 256 MiB or more in order of size, and updates that for the volumes that are awake.
A lane's report names its ten largest, so any node's status has the cluster's.

## Measurements

`fencepost bench --scenario large-shop --nodes 2 --node-arg=--memory=4GiB` ran once at each size, in a debug build. No answer was wrong.
The large run had a disk cache of 1 GiB, on a machine whose load was about three times its cores. The small one had 512 MiB. Its sales are from eight quiet cores, and its transfers from an earlier run on the busy machine.

| | 1.3 GiB | 12.8 GiB |
|---|---|---|
| Import, s; the command's memory, MiB | 24; 41 | 45; 71 |
| A node's memory in the import, MiB | 236 | 234 |
| 300 warm sales a second: p50; p99, ms | 64; 97 | 68; 101 |
| Sales that failed in the first 10 s, of about 3,000 | 0, and 183 in another run | **818** |
| Export, s | 7 | 25 |
| Fork, s; its export, s | 0.17; 9 | 0.17; 36 |
| Backup, s; its memory, MiB | 6; 304 | 7; 722 |
| Recovery, s; its memory, MiB | 2; 200 | 3; 387 |
| A node's memory in the export of the recovered shop, MiB | 263 | 251 |

*Warm* means that each node has looked every item up once. The shop's receipts compress very well, which flatters the backup and the recovery.

**A cold shop cannot take 300 sales a second at once.** Its writers queue while each fetches its pages, and those past the queue's limit are refused. On the busy machine the small shop failed 2,049 sales so.

A sparse volume of 32 GiB was imported, forked, restored, verified, erased and exported. The node stayed under 180 MiB, and each command under 140.
