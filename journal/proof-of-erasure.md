# How `erase` knows that the deleted rows are gone

## The problem

`erase` drops the history before one state, and must not succeed if that state has bytes of a deleted row. It is not told who the customer is.
Release 0.7 looked for a commit that resembled a `VACUUM`, and [was wrong in three ways](bugs/erase-guesses-at-a-vacuum.md).

Two demands pull apart. A row that is deleted after the last `VACUUM` must not pass. And a shop must be able to sell between that `VACUUM` and `erase`, though each sale overwrites stock and may delete a basket.
Nothing tells a basket's traces from a customer's. So only a `VACUUM` that begins after the command, or the operator's word on which one to keep, can meet both.

## Options

| option | verdict |
|---|---|
| Whoever runs `VACUUM` marks its commit | It cures only the remade trigger. Tills of 0.7 set no mark, and a second run could not read it, since the commit that made the oldest state is dropped too. |
| Keep the last `VACUUM`'s state without being told | A row that was deleted after it stays whole, and the command succeeds. |
| Refuse if any row was deleted or overwritten since | No shop that sells would pass. |
| Search the state for a text that the operator gives | A new option, and it misses numbers, stems and other spellings. |
| Zero the unused bytes in place, through the API of pages | It has no limit on size. But it does nothing for full-text indexes, and would make `erase` a second writer of SQLite's format in live shops. |
| Vacuum a local copy in a turn, and upload it | It would stop a large shop's sales for as long as the upload takes, unasked. |
| **Prove it from the content. Without proof, have a node vacuum, and keep that commit** | Chosen. |

Only the last was built.

## The proof

A state is clean if all of these hold:

- It has no free page, and each divider in a table's interior pages is a live row's rowid.
- Each full-text index is one segment (in FTS3 and FTS4, without delete marks), no R-tree has bytes behind its cells, and each sample of the statistics is a live row's.
- Each page has only zeros where it holds no row, or is the very page that a new `VACUUM` of a copy writes.

The plan was at first to demand zeros alone. But `VACUUM` itself leaves old copies of cells as it splits pages. Its output depends only on the live rows, so a page that it writes again is clean whatever it holds.
That also lets a second run resume, with no mark and no new format.

## A till's `VACUUM`

The next guess was that any SQLite leaves the same litter. It does not. Files of 1,254 to 5,014 pages were vacuumed by 3.38, 3.40 and 3.45, and again by the nodes' SQLite, with the same `secure_delete`. Between 29 and 488 pages differed.
Passing a byte that is zero or the same still left up to 242. But in the tests every row lay in the same place.
That was wrong for [deep tables and long schemas](bugs/erase-refuses-a-tills-vacuum.md). Pages are now compared whatever their numbers, without tables' interior pages and a long schema's.

So a till's `VACUUM` is known by two signs together: each row lies in its page as a new `VACUUM` puts it, and the state's own commit raised the schema's cookie without changing a statement.
To pass wrongly, only the last rows of tables may have been deleted since a `VACUUM`, and the very commit that is kept must make a trigger again. As that is no proof, it counts only for a state that `--lsn` names, or a shop too large for a node.
If the history before a named state is gone, as on a second run, the first sign is enough.

## What is left

- A shop that is too large for a node's `VACUUM`, and has sold since its own, is refused until the operator names that state with `--lsn`. The command suggests the LSN.
- The copy cannot be vacuumed if an index needs a collation or a function of the shop's program. Such a shop needs `--without-vacuum`, unless it has only zeros.
- A lone FTS5 segment is not searched for delete marks.
- A gap of up to three bytes between two cells is not examined.
