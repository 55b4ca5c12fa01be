# Rows from pages

One sale reached a consumer as some 65 byte patches. Consumers want rows, for every writer and for history that is already stored.
That rules out triggers and SQLite's session extension, which both need the writer's help. So nodes derive rows from the pages.

## Whose page is it?

A commit names its pages, but a page does not name its table, and SQLite writes a leaf without its parents.

| Option | Cost | Verdict |
|---|---|---|
| Compare all tables | Every page, for each commit | Kept for commits that write over half the volume. |
| Keep a map of each page's owner | A walk for each new reader: all interior pages, and every leaf if overflow pages are to be mapped. Again for each old cursor, and after each eviction. | Not built. The walk grows with the database, and the map must be exact at each LSN. |
| SQLite's pointer maps | Exact and free | Only with `auto_vacuum`. |
| Search each table for the page's first key | One descent for each table | Chosen. |

A search for a key passes through the page that holds it, so a page is a table's exactly if that search meets it. This needs no state.
A new reader of a database of over 6,000 pages reads fewer than 30 for its first commit, and none for the next to the same leaves. A test holds that.

The searches also give the paths to the written pages. The comparison then walks the old and the new tree side by side in key order, and steps over
any page that both have and that is on no such path. It holds two paths and one row, whatever the commit's size. Splits, moved cells, reused pages,
`auto_vacuum` and `VACUUM` needed no code of their own.

Half of a sale's pages are indexes'. A page that no search met is remembered as outside, and later writes to it are not even read. That stays true without any
bookkeeping of the free list, because a page can join a table only through a commit whose walk reads it.

### Overflow pages

They have no keys. Most are found from a written cell. But SQLite overwrites a row of the same length in place, and then one overflow page may change alone.
Nothing leads back from it, so the first such commit scans the volume and notes who points to whom. Those notes are hints: each step is checked
before use, so they need not be exact at any LSN. This is the one cost that follows the database's size. A volume with `auto_vacuum` could use its pointer maps; that is not built.

### Collations that only the writer has

A `WITHOUT ROWID` table with one cannot be searched. At first it was refused. Now it is compared whole, and the order is inferred: keys that both
trees have are in one order in both, so an old key that the new tree lacks comes first.

## Reading the schema

A parser of SQL would have to agree with SQLite on `INTEGER PRIMARY KEY DESC`, on repeated key columns, and on how affinity changes a default. So SQLite does it.
The statement is planted in the schema of a database in memory, over a tree with one short row. Pragmas give the layout, and reading that row gives the
defaults of added columns. The statement never runs.

## What the rows mean

- They are the difference between two states, so `ADD COLUMN` updates every row. An event for the schema alone would be far cheaper on a large table.
  But then each consumer would have to know SQLite's rules for defaults, and one that only applies rows by key would be wrong.
- The key is the declared primary key, even where the tree is sorted by rowid. `REPLACE` can then move a key to an earlier rowid, so such tables take two passes, deletes first.
- JSON has integers as numbers. Strings would protect JavaScript, but would make an integer look like text to everybody else.

## Sharing

Feeds that want the same tables of a volume share a decoder, its last 2 s of rows, and their JSON and protobuf. A commit with too many rows to keep is decoded for each
feed at that feed's pace. Its parts depend on the two states alone, so a feed can change from the shared rows to its own in the middle of a commit, and a client can resume on another node by counting rows.

The first version counted such a decode against the memory for streams, which evicts nobody. By arithmetic, 43 stalled subscribers would have locked out all new feeds.
It now counts as a transfer, whose slowest clients give way.

## Figures

`fencepost bench --scenario stores --stores 1 --sql-over-http --rows`, with 20 subscribers on 8 nodes. All ran once, on a shared 32-core AMD EPYC with a load of 50 to 75, in a release
build without cross-crate LTO. The rate is of one thread's CPU time, for a new reader and JSON, with pages from memory. It counts the reader's start, so short runs give less.

| Run | Sales a second | Sales into rows for each core-second | Feed p50, p99 in ms |
|---|---|---|---|
| 300 MiB, `--flat-out`, shortcut for leaves only | 618 | 17,000 | 3.0, 22.0 |
| The same, and for interior pages too | 793 | 24,800 | 2.6, 11.7 |
| The same without `--rows` | 742 | | 0.5, 11.1 |
| 300 MiB | 295 | 13,900 | 1.4, 11.9 |
| 30 MiB | 298 | 17,900 | 1.3, 13.5 |
| 1,900 MiB, on 3 nodes with 8 tills, which could not keep up | 119 | 13,600 | 1.7, 12.4 |
| 20 stores with the extension, 27 subscribers | 351 | 16,300 | 1.2, 11.2 |

I had guessed that leaves would be the cost, as one of `stock` has some 270 cells. So two pages are compared in 64-byte blocks, and cells in equal blocks are not parsed.
The profile then showed about half the time in stepping through interior pages, and the same shortcut there gave the second line.

No run offered one node 10,000 sales a second, so the delay at that rate is not measured.

## What the tests found

Random SQL checks every commit against what SQLite reads, with a continuing reader, a new one, and one for some tables. Seed 38 found that text which is not valid
Unicode, given as a blob, can collide with a real blob in a key. It is now a kind of value of its own.

A commit has no field for its origin, so an import with a note of its own has to be told by its pages. My first rule took any jump in the header's count of changes
for one. But one request of SQL commits several transactions at once, so the rule now demands whole pages too.

The fuzz target patches the pages of real databases. About 250,000 runs in 10 minutes found no panic and no timeout.

A node of 0.1 ignores the request for rows, and Python then showed empty lists. It now refuses such a node.

## What decoding costs

[The manual](../docs/rows.md#cost) has what a user must plan for. These are the details, as of 0.5.

A commit of [SQL over HTTP](../docs/sql.md) is decoded once, by the node that ran it, and other nodes get its rows with it. So they need none of its pages. That begins when a volume gets a feed of rows, and ends 1,000 to 2,000 commits after its last.
It leaves out commits that change the schema, write over 128 KiB, or have rows that outweigh their writes, and feeds that name a table of SQLite's own.

A node decodes any other commit once for all its subscribers that want the same tables. Only a commit with over about 4 MiB of rows is decoded for each subscriber.
Ten subscribers of a node get such a commit at a time, and the rest wait. [Limits](../docs/node-limits.md) has the memory that all this takes.

Up to 256 volumes of one feed catch up at once. A subscriber that is behind does not slow the volume's writers. The node decodes its commits on a separate copy of the pages, and fetches those that
the copy lacks from the bucket, many at a time. Commits older than 2 s, and those that need many pages or cold ones, are decoded on separate threads, of which a node has half as many as its `--threads`.

The work depends on the size of the commit and not of the database, for a new subscriber too. There are five exceptions:

- For a subscriber that is behind, the node reads the inner pages of all tables and indexes once, about 1% of the volume. It can then skip the leaves of indexes.
- If a long row keeps its length, SQLite may overwrite only a page at its end, and nothing in that page says which row it belongs to. The first such
  commit that a feed meets makes the node read the whole volume.
- A table that gains a column is searched for one that was cut off with `writable_schema`: in its first 8 pages, and [since 0.6](bugs/cut-column-passes-unseen.md) in all.
- A table `WITHOUT ROWID` whose key has an application's own collation is compared whole at every commit. Past about 400,000 rows it is `too_large`.
  If the collation changes, the keys that move come as deletes and inserts.
- If such a table's key has `NOCASE` or `RTRIM`, which an application may replace, the node goes through its inner pages when a commit writes a page of an index that it has not seen.
  If it was replaced, the limit above applies to commits that insert or delete.

A table's statement that takes more memory to parse than one SQL connection may have is `too_large`. A volume that has never been a database gives its commits without rows, once it has been deleted or has had a database imported.
A table's name that is not UTF-8 is read as Latin-1. In a column's name such bytes become U+FFFD, unless two columns would then have one name.
