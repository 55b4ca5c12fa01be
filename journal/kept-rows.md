# Each commit is decoded once

## The problem

Rows are not stored. They [travel with a commit](attached-rows.md) only while it is in a node's window, and a hot shop's commits lost them 4 s after its subscribers left.
So on [the worst day](worst-day.md#what-stands-in-the-way) each of eight nodes decoded the nine hot shops for itself, at about 250 µs a commit, from past pages that it read from the bucket.
A push of prices has too many rows to be attached. So every follower read the pages of every shop for that one commit, and then kept them current.

## The floor

In 60 s the chain makes 640,000 commits, and its subscribers miss 3.7 million events. Counted from the benchmark's plan, their nodes need about 1.9 million of those commits between them.

| work | cost | in all |
|---|---|---|
| Each node decodes for itself | 1.9 million at 250 µs | 475 core-seconds |
| The home decodes each commit as it is made, with its pages in memory | 640,000 at 60 µs | 38, spread over the minute away |
| Reading the commits from segments and sending the events, in any design | 3.7 million at about 20 µs | 74 |

The second line is paid anyway while subscribers are there.

## Options

Only the last was built. The others' figures are arithmetic.

| option | verdict |
|---|---|
| Store the rows in segments | A new format, and a third more bytes for good. |
| Every follower keeps the rows that leave its window | 3.3 MB a second on each node, against 0.9 at the homes alone. A subscriber that moves finds nothing on its new node. |
| The same on disk | It has room. But it needs files that `erase` must delete, and still a way for moved subscribers. |
| One node decodes a late hot shop for all | It leaves 640,000 commits at 250 µs, as that node too needs past pages. |
| **The node that runs the SQL keeps the rows in memory, and followers fetch them** | Chosen. |

## The design

- A node goes on decoding a shop's commits for ten minutes after it last heard that their rows are wanted. After the first 1,024 it only keeps them, so they add nothing to links and windows.
  They take up to half of the decoders' budget, as they come.
- A follower whose commit has no rows asks the sequencer who writes the shop, and then those nodes, for 256 commits at a time.
- If none has them and they are at most 32, the home decodes them once for all who ask, on the backlog's threads. That covers a push, a page that was cold, and a new home's first commits.
- The rows are named by LSN and checksum, so a proposal that failed, a fork or a bucket that was put back finds none. They are packed with their commit's writes as the dictionary, so their hash covers that buffer too. Segments rebuild it, and another layout would unpack to wrong rows.
- `erase` drops all of a shop's kept rows before the node confirms, and rows of an erased state are not taken in again.
- A feed of all tables in frames sends the fetched bytes as they are. Before, its node decoded the protobuf and encoded it again.
- A follower tells a new sequencer that rows are wanted, as it links to it.

## Figures

`--scenario worst-day --stores 280 --nodes 4 --interactive no --seconds 5 --warmup 8 --behind 40 --cut-for 15 --node-arg=--feed-window=48MiB`, on four cores of a machine with a load of 40 to 80.
Each is one run, so trust the counts and not the times. The first is a plain release build of eab9980c, and the others have no link-time optimisation.

| build | commits decoded for feeds: push; return; cut | level after, s | the nodes' CPU in the return, s |
|---|---|---|---|
| Before | 1,672; 91,795; 3,108 | 26.9 | 71 |
| Kept rows | 0; 53,630; 143 | 44.2 | 121 |
| And any node that becomes the home keeps them, and bytes pass as they are | 0; 491; 43 | 74.1 | 178 |
| And the home decodes only what no writer has | 318; 227; 555 | 10.7 | 29 |

Only the last row counts what homes decode on request. The sales alone took 1.5 to 2.1 cores in those runs, by how busy the machine was.

**Both wrong guesses were that a shop has one home.** On busy nodes the home and its standby change places every few seconds.
At first a node kept rows only if it had itself attached some, so a standby that took over kept none.
Then the present home was asked first, and decoded the last few commits of each portion although the former home had them. That took it 5 s for 60 commits, as it read their past pages one commit after another.

## What it costs

A shop whose last subscriber has left pays for decoding ten minutes longer. Keeping takes 0.3% of the nodes' CPU, and about 1 KiB of memory for each sale.

## What is left

- A subscriber that is further behind than the kept rows, or whose shop's former home is gone, still has its node decode, and each node for itself.
- A node of 0.7 keeps nothing, and answers nothing when it is asked.
- A batch's profile has 8.7% in the home's decoding, of which 2% compares cells and 1.4% finds pages' tables. It is flat below that.
