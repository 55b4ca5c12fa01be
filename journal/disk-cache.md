# A disk cache that stays current

## The problem

Release 0.1 kept blocks of segments on disk, as many bytes as in memory. A miss in memory still asked the sequencer, searched every
segment, and decoded a block from each. Young segments were never on disk. With volumes of 16 MiB that outgrew memory, a commit cost
1.2 store reads and 2,300 µs. Memory also dropped pages in the order of a hash table.

A disk of page images makes a miss one read of 4 KiB. The difficulty is that every commit changes pages that are not in memory.
A node of `--scale 0.05 --pages 4096` sees about 4,000 patches a second of 136 bytes, and a sale has 65.

## Options

Only the last was built.

| how the disk stays current | why not |
|---|---|
| Read, patch and write the page | A read and a write of 4 KiB for each patch to a cold page, on every node that follows the volume. |
| Drop a page that changes | Another node's writers would empty this node's disk. |
| Append patches to a local log | A miss is several reads, and the log needs compaction. |
| Write images round a ring, as foyer does | Hot pages that are written again push cold ones out, and the file grows to its limit however little it holds. |
| **Keep the patches in memory, beside the image's hash** | |

Each volume has one sparse file with its pages in place. Memory has 8 bytes of hash for each, and every write since the image was
stored. Patches get an eighth of memory, and past that the longest lists are folded into their images. A page that is in memory too
gives its list up at 512 bytes, and is written when it is evicted or at the next checkpoint. So a hot page costs one write for each
checkpoint, and evicting a page that was patched once costs none. In the simulator, 4,000 patches to 100 pages, with memory for 80 pages, made 400 writes.

**The hash is the whole of its safety.** What the disk returns is used only if it has the hash that memory holds. A torn write, a
flipped bit, a lost write, a race between two writers and another process's file are all one case, a miss. Nothing is flushed.

**The bucket is the log.** A checkpoint writes the hashes and patches as an index, named by the store, the volume, an LSN and its
checksum. After a restart the node applies the commits since, and their checksums prove the history. The checkpoint does not stop
commits: it lists 256 pages at a time, each as of a later state. Writes set bytes to values, so replaying from its start makes all of
them right by its end. The same code keeps a cache across a gap in commits, where 0.1 dropped it.

Checkpoints are 20 s apart at least, and write over old pages at 8 MiB/s. Without that limit the peak's hot volumes would
write about 40 MB/s on each node. Volumes of up to 1 MiB go to disk only when memory evicts them: recovering one takes as many requests as fetching it.

## Results

`--scale 0.05 --pages 4096`, with `--cache-size 880MiB`, a fifth of each node's data. 3c6cb4b on a quiet machine of 32 cores, one run each, no wrong answer.

| `--disk-cache-size` | p99 | store reads a commit | CPU a commit |
|---|---|---|---|
| 5 GiB, for all | 97 ms | 0.015 | 695 µs |
| 880 MiB, a fifth | 185 ms | 1.50 | 1,509 µs |

What each part gains, at `--scale 0.01 --pages 4096 --cache-size 220MiB`, after 40 s. One run each, at a load average of 46 to 91,
so trust the counts more than the times. The new rows are 06aec0a.

| | p99 | store reads a commit | CPU a commit |
|---|---|---|---|
| 0.1 | 182 sales refused | 0.68 | 2,920 µs |
| warming and eviction, no disk | 237 ms | 1.99 | 3,375 µs |
| a disk for a fifth | 319 ms | 1.47 | 2,897 µs |
| a disk for all | 93 ms | 0.016 | 1,460 µs |

**With a disk that is too small, 0.1 read the store less.** Its blocks were compressed, so the same bytes held three times the pages. We gave that up
for pages that are written in place. A full disk also keeps what it has, and does not replace cold pages with hot ones. Runs this short could not
show a gain from that: most of their misses are first reads.

**A restart.** `--scenario restart` at `--scale 0.01 --pages 1024 --cache-size 64MiB`, at a load average of 54: the node recovered its 42
volumes within 0.35 s of serving. Its writers' p99 was 93 ms in the 20 s after, and no second's was over 1.25 times the usual. Six pages failed their
hash, as those do that were written again after the index.

**When all fits in memory,** the cache's functions went from 2.6% to 3.4% of the nodes' CPU samples at `--scale 0.15`, and reference counts from 2.1% to
2.6% (12bcabe and its parent). The CPU for a commit was 311 µs before and 287 after, which at a load average over 100 is noise.

## A miss that goes to the bucket

The aim was one store read and 300 µs. A read took a block from every segment in which the volume has rows. A replica now notes when each page
last changed, in 4 bytes, and reads the page as of then, which skips every later segment (daf2450). At `--scale 0.025` with a disk for a fifth, store reads
fell from 2.2 to 1.4 a commit, which is one for each missed page. The gain will be smaller for a page that has changed in many old segments.

The CPU did not follow: 2,805 µs a commit before and 2,665 after, against 754 with all in memory, on a busy machine. That is about 1,300 µs for a missed page. The profile is flat. A
third is the kernel, mostly waking threads, and the S3 client and HTTP take more than Zstandard's 4% and the search's 3% together. So **300 µs is
missed**, and a cheaper search would not reach it. Keeping the list of segments, to save the question to the sequencer, would gain an estimated 3%, and was not built.

## Eviction

A plain clock lets a scan of 2 GiB through a small cache go round many times, and so evict everything. With S3-FIFO a new page waits in a probation queue,
which is emptied first while it holds over a tenth of all images. Each volume has its own queues, so a hit takes no lock but the replica's, and a round
of eviction takes the same share from each. Its hit rate was not measured against 0.1's by itself. A script shows that 20 hot pages outlast a scan and a
bulk load, each of about four times the memory.
