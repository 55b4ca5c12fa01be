# Two SQLites on one volume: a list of what they agree on

## The problem

SQLite assumes that an indexed expression always gives the same value. A volume is shared by the nodes' SQLite and by each till's, so that fails.
Release 0.4 listed what is known to differ, and [each test found more](bugs/rounded-index-differs-between-sqlites.md).

## Options

| option | why not |
|---|---|
| A longer list of what differs | It cannot be completed. Below are four more that only a test showed. |
| Check an index before a search | Tried in 0.4. It takes over 5 s from 3 million rows, and holds only until the next commit. |
| Make all versions behave alike | A conversion to text is no function that could be replaced. |
| Refuse every unlisted index | It would stop shops that use only SQL over HTTP, which have one SQLite and no problem. |
| Trust a till whose version equals the nodes' | It cannot know the nodes' version, and builds of one version differ in `LIKE` and in their mathematics library. |

So a list says what is shared, and any other index has an owner. The extension always counts as another SQLite.

## The list needs types

`lower(name)` is safe and `lower(price)` is not, as it prints a real. So `dbfile::expression` is a small parser that gives each value a kind, from the columns' affinities.
A column without a type may hold anything, and an `INTEGER` column may hold a real, so neither passes a text function.

The test has a till build an index on each listed expression over about 1,300 awkward rows. SQLite 3.38, 3.40, 3.54 and a node's 3.55 then each run `integrity_check`. What it and a first probe showed:

- `round(x)` without places, which 0.4 allowed and I took for safe, differs at 0.49999999999999994. It is off the list.
- `substr` of an empty blob is NULL in one version and an empty blob in another. So declared blobs are off the list.
- `doc ->> '0'`, and a key that a document has escaped, differ between 3.40 and 3.54. So paths are plain ASCII.
- Of 100,000 random decimals for each length, 3.38 read none differently up to 5 places, and 20 to 32 from 6 places on. Constants may have 4.
- `TEXT DEFAULT 1.50` is the same in 3.38 to 3.54, and differs in 3.55. A test without the node's own SQLite would have missed it.

- A `STORED` column [counts as its expression](bugs/stored-column-moves-behind-its-index.md).
- Django wraps every decimal in `CAST(... AS NUMERIC)`, and SQLAlchemy reads a JSON text with `CAST(... AS VARCHAR)`. Both were refused until their own statements were tried.

## Values that no schema shows

Since 0.6, [one rule](one-rule-for-conversions.md) decides which values are looked at.

A second probe had a node work out the JSON and text functions on 32,000 numbers and some 30 odd values, and ten other builds compare. All are conda-forge's but Debian's 3.40.

| value | who differs from 3.55 |
|---|---|
| A latitude with 6 places | 3.38, 3.39 and 3.42, on 1 of 8,000. Not Debian's 3.40. |
| `\u0000` in a JSON text, or `\u0061` for the key `a` | Up to 3.44. |
| An exponent of up to 300 either way | Up to 3.50, on 2 to 1,188 of 8,000. Not Debian's 3.40. |
| A JSON number of 17 digits as text, as in `lower(doc ->> 'a')` | Up to 3.50, on nearly all. |
| `substr` of an empty blob | All. |

The latitude is an everyday value, and the version does not predict it. So the extension asks its SQLite once to read 8766.206142. If that fails, indexes on JSON members are the nodes' for this till, and `fencepost import` rebuilds them in every file.
For the others, a row that holds one belongs to the nodes, and the extension refuses a commit that writes or removes it.

| option | verdict |
|---|---|
| The same probe for each | Every build before 3.53 would lose its JSON indexes, and all would lose `substr`, for values that few shops ever hold. |
| Give each connection the nodes' functions | It would change every query of the program, also on its local files, and put a second SQLite into the extension. |
| Scan the written pages | It cannot tell whose page it is, so a real of 17 digits in any table would be refused. It also misses a deleted row, whose entry stays in a partial index. |
| Nodes refuse such rows too | It would stop shops without tills. It is needless once a till may not remove the row either. |
| Compare the table's old and new rows at commit | Chosen. |

SQLite overwrites a long row in place, and then writes neither its leaf nor any page above. So the extension notes who points to each page that it reads or writes, and walks both states only along the paths to written pages.
It looks at the bytes of the columns that the index rests on, and at numbers only after the path's last key. A new index, a backup and a lone `REINDEX` have the whole table looked at. A second test [found more ways past](bugs/rare-values-pass-the-guard.md).

My first limits for numbers were 15 digits as text, and 22 for digits and exponent. A probe with 160,000 random numbers showed both wrong:

- The nodes print 95271014252.289 as 95271014252.289002. They differed from 3.40 on 484 of 1,312 reals with 14 digits, and on none of 17,430 shorter ones.
- They read each number of up to 19 digits as the nearest real, and 13 of 23,000 longer ones otherwise.
- 3.44 and 3.46 pass the probe with 8766.206142, and still misread some everyday decimals. No limit on digits can tell which. So each number with over 4 places is put to the till's own SQLite, and compared with the nearest real.

Tills then wrote random rows under an index on the member. Before, a node's `integrity_check` failed after 3.44, 3.46 and 3.50. Now it passes after all five, and these rows were refused:

| rows | 3.40 (Debian), 3.54 | 3.44, 3.46 | 3.50 |
|---|---|---|---|
| 20,000 latitudes with 6 places | 0 | 6 | 0 |
| 20,000 reals as Python prints them | 0 | 0 | 0 |
| 500 with exponents up to 300 | 0 | 1 | 82 |
| 20,000 prices, indexed as text | 0 | 0 | 0 |

The cost in the till's thread, on 100,000 documents of 200 bytes with an index on `lower(doc ->> 'email')` (medians of three runs, debug build, a load of about 35):

| CPU time | before | after |
|---|---|---|
| Inserting all in one commit | 347 ms | 564 ms |
| Updating one row | 807 µs | 965 µs |
| A search after another's commit | 237 µs | 334 µs |

A volume without such an index notes nothing.

Versions 3.34 to 3.37 and builds for ARM were not tried.

## How a VFS keeps SQLite off an index

A VFS sees only pages. An authorizer would see names, but a program may install its own.

- **Searching.** Every use of an index reads its root, so that page is refused, until the lock ends even if the index is dropped: `ROLLBACK TO` brings it back unheard. A backup, `VACUUM`, `ANALYZE`, `DROP` and `quick_check` work out no entry, and may read it. SQLite's cache is dropped after them, but an open cursor keeps the lock and the cache. So SQLite is always made to announce its cached pages. At first it was only in transactions.
- **Writing.** That is not enough for a partial index, which a till leaves alone just when it disagrees with the condition. Walking the table at each commit would read 1% of it, and miss a value that is overwritten in place.
  Instead the extension notes the children and overflow pages of each page of that table that SQLite reads. A commit that changes one is refused.
- **The code is an I/O error.** After a plain error SQLite keeps the transaction, and a one-row statement has no journal of its own, so entries in other indexes could stay without their row.

A volume without such an index pays one look at an empty map for each read. With `auto_vacuum`, a commit that moves pages of such a table may be refused although it wrote to another.

## Files in and out

`fencepost import` has the nodes' SQLite, and runs `REINDEX` on a copy. The Python and Rust clients and HTTP cannot, so something must refuse for them.

| where | verdict |
|---|---|
| In each client | Three copies of the list, and clients of 0.4 would pass. |
| The version in the file's header | It names the last writer, and not the one that filled the index. |
| On the node, from a temporary file or by reading the upload back | It needs 2 GiB of disk, or doubles the traffic. |
| On the node, as the pages pass | Chosen. It keeps the schema's pages, and 28 bytes for each other page. |

On a file of 230 MiB with 2 million rows, the command took 0.46 s. Its walk of the records takes 0.14 s, and with an index to rebuild it took 1.5 to 1.9 s (three runs each, debug build, a machine with a load over 120).

A long statement may go on in a page that has passed already. The node keeps the first 256 overflow pages for that, and otherwise refuses and names the command, which says in `checked_with` that it has done the work.
A commit of plain pages without the origin `import` is not looked into.

A plain file cannot be guarded. Hiding the index in a replica would change pages that later commits patch. So `replica` stays at its last state without such an index, unless it is told that its readers can take one.
An export is a backup and must always work, so it only warns.

The extension's guard was tested by taking out each part in turn: the refusal of the root, the look at cached pages, the overflow chain, the error's code, and dropping the cache. Each made a test fail.

## Defaults

A default matters only to records that are older than its column. So the rule is about records: no commit may leave one that lacks a column whose default is not on a second list.
`CREATE TABLE` may have any default, an index on the column is shared, and the check mostly ends at the table's first leaf. The same walk finds [cut columns](bugs/shortened-statement-spoils-a-copy.md).
