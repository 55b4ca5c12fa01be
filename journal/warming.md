# Warming volumes of any size

## The problem

A sale walks B-trees, so it learns each page number from the page before, and it holds its volume's turn meanwhile.
Release 0.1 warmed only volumes of up to 32 MiB. On a hot store of 300 MiB with empty caches it made 0.65 sales a second,
and the store saw 35 reads a second whatever the load: one miss at a time.

## The roofline

For 300 MiB on each of 8 nodes. The store holds it in about 110 MiB.

| cost | for one node |
|---|---|
| Requests in series: root, leaf, rows, uploaded pages | 4 x 50 ms, once |
| Requests in all, at 4 MiB of pages each | 75 chunks, and about 135 requests with their indexes and rows |
| The network, at 1 Gbit/s | 0.9 s |
| Zstandard | 0.27 s of CPU, measured, on up to 6 threads |
| One copy into the cache | 0.03 s |

So the whole volume costs about what 15 misses do, and a cold sale has more misses than that. No choice of pages could beat
fetching all of them at once. The floor is about 0.4 s on loopback, and the network's 0.9 s on a real link.

## The design

- **A chunk is the unit.** A miss joins the read of its 4 MiB, or starts it ahead of all queues. A pass fetches the other
  chunks in the background, starting with the last, where a database grows, and going on from wherever a miss was.
- **A transaction's start begins the pass, not its first miss.** Seven of eight nodes are waiting for the turn, and would
  otherwise warm one after another.
- **A joined miss reads the cache again.** In 0.1 a warming handed its pages to those who waited, and they had to be at or
  after its LSN. Now a page that enters the cache late also fills in the undo records of the commits that it missed, so
  it is readable at any LSN since. Disk, sibling, recovery and chunk all end in the same look at the cache.
- **The replica's window supplies the uncompacted commits.** Each miss used to have the sequencer search its last
  seconds of commits, under the lane's lock, and send those that matched. With 75 chunks on 8 nodes that would be 600 searches.
- **Images are shared buffers.** A chunk's pages enter the cache without a copy, and a read at the head takes a reference.
  A commit copies a page only if a reader still has it.
- **The window is 32 chunks for a node.** A chunk that takes over a second, or ends while the link to the sequencer has
  a standing queue, takes one permit away, down to 2. A quick one gives one back. So nodes that start together slow down
  as the store or the link fills. This was not measured on a thin link or on more than 8 nodes.
- **Readers pay first.** A volume that is only read is warmed once its misses have cost what warming would: one miss for each
  16 MiB, or a scan of more than all of it. So one export of a large volume does not fill the cache.

Small volumes still come from a sibling first, at the pace of their use, for the reasons in [failover](failover.md).
Larger ones take only the missed pages from a sibling. Its pages are not compressed, and its link carries commits.

## Results

`fencepost bench --scenario stores --stores 1 --warmup 0`, with no wrong answer. The rows of 3c6cb4b are from a quiet machine of
32 cores. That of 0.1 is from a busy one, which matters little as it waits for the store.

| | first sale | store reads a commit |
|---|---|---|
| 0.1, 300 MiB; 2 GiB | 1.7 s; 4.4 s | 55; 144 |
| 3c6cb4b, 300 MiB, two runs | 1.03 and 0.44 s | 2.7 and 1.5, over 8 s |
| 3c6cb4b, 2 GiB | 1.01 s | 21, over 15 s |

At a load average of 40, all eight nodes had the whole 300 MiB 1.05 to 1.21 s after their first transaction began. Each had
fetched each chunk once, and together they made 21 other reads of pages from the bucket. In another such run the nodes got only 7 cores
in all, as decoding has a low priority, and the first sale took 2.5 s.

**The bottleneck moved to the tills.** With warm and idle nodes those runs made only 22 to 85 sales a second, since each new
till still read its own misses from its node inside the turn. So warming alone did not give 300 a second within 3 s.

## Wrong guesses

- We expected decompression to be the cost. It was 3% of a profile of the whole run, and the kernel's first touch of new memory was 21%.
  On these virtual machines that is a fault in the host too. Most of it fell on the async threads, probably because they allocate the
  buffers for the store's answers, which are then reused for pages. Touching memory ahead on a background thread was not tried.
- At first no scan counted towards warming. The fault test of a corrupt cache then found nothing on disk to corrupt, as it reads
  its volume by scans. A volume that is read whole again and again would never have been cached.

## Not done

The size of a chunk was not varied. A large commit drops its pages from the cache and the pass fetches them again, where
applying its upload to the cached images would save a request for the first miss.
