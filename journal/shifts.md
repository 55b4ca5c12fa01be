# Shifts: moved bytes are not sent

With [pages split alone](split-pages-alone.md), half of a sale's 1,970 changed bytes were arrays of cell pointers that had moved by two. They do not compress. A write that says "insert these bytes here" saves them, but only a reader that has the page before can use it. Both ways were built: ae25e8b5 is the last commit without shifts.

| | without | with |
|---|---|---|
| A sale as it is encoded; in a batch of 40, compressed | 2,550; 1,588 bytes | 1,492; 862 |
| Flushes and three levels of merges, [offline](fewer-copies.md) | 6,301 bytes; 72 µs | 3,816; 68 |
| What stays in the bucket | 2,111 bytes | 1,364 |
| 280 shops on four nodes: put in the bucket; between nodes | 10.5; 17.9 KB | 6.5; 14.1 |
| A late feed of changes, 40,000 rows: commits a second; the node's µs for each; reads | 13,500; 21; 42 | **4,300; 301; 126** |
| The same with 2.5 million rows | 11,100; 26; 49 | **910; 889; 1,391** |
| A late feed of rows, on both | 19,700 and 13,100 a second | 16,800 and 17,800 |
| Lines of the product | | 439 more |

The late feeds are `fencepost follow --json` on a cold node, 20,000 commits behind, with a bucket of 20-80 ms. Each commit adds six rows to a table with one random index. All are single runs, side by side, on a machine with a load of about 90, so trust the bytes and the CPU more than the rates.

**Shifts are kept.** Every sale pays for bytes, for ever, and a chain's subscribers take rows. The price was that a late feed of changes cost the node 14 to 34 times as much.

## Keeping the pages

That feed read its 512 pages anew for every 80 commits, and so unpacked most of the index each time. Now a run leaves its pages for the next. It keeps only their starts, up to twice the end of the last shift, since a shift moves bytes only towards the page's end.
They lie in one cache for the node, under the LSN that needs them next. So a stalled feed holds nothing, and a dropped entry costs one read.

| the late feed on 2.5 million rows, side by side at a load of 100 | commits a second | the node's µs for each | reads |
|---|---|---|---|
| 0.4, without shifts | 13,400 | 24 | 46 |
| With shifts and kept pages | 8,100 | 83 | 182 |

The benchmark's audit is such a feed. For a shop with 80,000 sales it fell from 98 s to 8.
If the starts outgrow a quarter of the decoders' budget, they are dropped and read again. That case was not timed. Sending shifts as they are would cost nothing at any size, but would help no program that exists.

## The form

The first plan was a copy from anywhere in the page as it was before the commit. Applying that needs a copy of the page. An insertion reads only the bytes that it changes, so entries still do not overlap, apply in place in any order, and are undone like any write. Two new pointers in one page are two shifts, by 2 and by 4. Deletions get none.

Among rows a shift is a move and then bytes. All moves go towards the page's end, so a chain folds without its base: each byte is either written or has moved by some distance, and moves that run from the end back never spoil a source. A read still takes one block from each segment.

## Readers without the page

| reader | gets |
|---|---|
| A feed of changes | The plain writes. The node reads the shifted pages once, and rolls them forward. |
| A client's cache of pages | Those pages as dropped. So a till with the extension reads them again after each sale over HTTP in its shop. That cost is not measured. |
| The checker | Plain writes. It finds the shifts again from its own pages, and so still computes each checksum. |

The replica and the client's cache have the pages, and could take shifts as they are. That is not built.

## A shift must not apply twice

We had not thought of this, and the page cache's random test found it. A checkpoint of the disk cache lists each page as of some state between two, and a restart replays all commits from the first, which does no harm with plain writes. A page with a shift between the two states is now given up. So that no other place relies on this unseen, the simulator's random clients now send shifts too.
