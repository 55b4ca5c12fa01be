# Bounded memory for commits of tiny writes

## The problem

A merge works in steps of 64 MiB, by the weights in the index. A row that refers to a page of uploaded patches was
weighed as that page: 4 KiB. But a page can have 4,096 writes of one byte, and each became a row of 64 bytes, twice:
in the decoded upload, and in the merge's output. One accepted commit of 2,048 such pages (8 MiB) took a node to
1,332 MiB, where its settings promise 592. The commit is durable, so whichever node took the lane would try the same merge.

The merge was only where it showed. A test that counts the heap found the same fault in reads, feeds and retention,
and another in flushes. It uses three shapes of half a million writes each, and steps of 4 MiB
(`crates/history/tests/memory.rs`):

- *dense*: one commit of 128 pages, each with 4,096 writes;
- *deep*: 64 commits to the same 2 pages, each with 4,096 writes;
- *wide*: 4 commits of one byte in each of 131,072 pages.

| peak growth of the heap, MiB, before → after | dense | deep | wide |
|---|---|---|---|
| flush | 0 → 0 | 0 → 0 | 49.1 → 1.0 |
| merge | 83.5 → 4.0 | 83.5 → 5.2 | 45.0 → 4.2 |
| retention | 83.5 → 2.4 | 83.6 → 2.6 | 32.5 → 4.3 |
| read before the first merge | 37.2 → 2.4 | 35.7 → 1.7 | 10.4 → 3.0 |
| read before the flush | 36.1 → 2.3 | 35.7 → 1.7 | 2.7 → 2.9 |
| one part of a feed | 32.9 → 1.0 | 1.0 → 0.8 | 0.9 → 1.5 |

## Options

Only the last was built.

| option | why not |
|---|---|
| Refuse such commits, or limit the writes to a page. | Programs that work with 0.1 would break, and a bucket that has such a commit stays poisoned. |
| Record the true weight in the upload's layout. | It changes the format, and does nothing for what 0.1 has stored. Reads would be as bad as before. |
| Store a page's patches as one row: a bitmap and the bytes. | The best for space, as a page could never pass 4.6 KiB. But it is a new shape for every reader, and `verify` compares writes one by one. |
| **Keep uploads compressed, and compress rows as they come.** | Chosen. |

The stored weight is wrong for decoded rows, but about right for compressed ones. So it need not change, and
a bucket of 0.1 needs no migration.

## What changed, and what each part does

- **Merges** decode an uploaded block when they reach its first page, and drop it after its last. The writer seals
  blocks whenever 8 MiB of rows wait, and folds a long chain as it goes. This is the gain for *dense* and *deep* in the rows for merge and retention.
- **Reads** go through uploads commit by commit, not page by page, so one decoded block at a time is enough. The
  compressed ones come in waves of 16 MiB. A read of at most 32 blocks still uses the cache of decoded blocks. A merge
  cannot take this order, since its output goes by page: it keeps 8 MiB decoded, and past that decodes a block again.
- **Feeds and `verify`** take an upload two or 64 blocks at a time. A number of pages says nothing of the size.
- **Flushes** make the rows of uploads one by one. That was not enough for *wide*: blocks were cut by the weight of
  a merge, so each had 8 references, and a commit to every page of a volume made 65,000 entries in the index. The small blocks
  were meant to bound a chain, but a carry cannot fold references, so they bounded nothing. Blocks are now cut by the size of
  their own rows, 512 references each.

## On real processes

Two nodes with a cache of 64 MiB and a window of 16, one large commit, then small ones for 35 s. The peak resident size of
either node, one run each, on a machine with a load of about 60:

| the large commit | 0.1 | now |
|---|---|---|
| 2,048 pages of 4,096 writes | 1,332 MiB | 163 MiB |
| the same, accepted by 0.1 and merged by this build | | 175 MiB, and `verify` passes |
| one SQL `UPDATE` of 4,000,000 rows | 388 MiB | 188 MiB |

Ordinary traffic shows no difference. With `--example targets -- chain --scale 0.1 --seconds 100 --nodes 2`, compaction takes 0.07 to 0.08
cores before and 0.07 after, and makes the same number of objects. With `volume --commits 200000`, a cold read makes 24.8 requests in both.

## What is left

A flush holds its compressed output, which grows with the pages of the uploads in it: up to about 2 bytes for each in the *wide*
test. The sequencer's limit on uncompacted bytes does not count those pages. Each costs its writer more than that to send.
