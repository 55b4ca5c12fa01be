# Splitting an overfull page alone

A sale in SQL changed 6.7 KB of pages, and 4.1 KB of that was SQLite evening out siblings. When a page overflows, SQLite shares the cells of three pages among three or four. That rewrites all of them and leaves them nearly full, so it soon happens again. On a disk this is a good trade. Here each byte is sent and stored about ten times.

`crates/account/build.rs` edits `balance_nonroot` to take only the full page. The file format is unchanged. A sale now changes 2.0 KB, in 39 writes.

## Choices

| | why |
|---|---|
| A parent's last child that overflows at its end stays full | Ascending keys would otherwise leave every page half empty. |
| Only a transaction's first 16 splits | An `UPDATE` that lengthens every row would split every page in two. A count gives the same pages when a transaction is replayed. Asking whether the siblings are dirty anyway would depend on the cache. |
| The halves keep their page numbers | SQLite sorts them, which rewrites the left half whenever the new page comes from the freelist. The gain is by reading, and was not measured. |
| Underfull pages are joined as before | |

## What it costs

Pages in use by 100,000 keys of a table without rowids, each inserted by its own transaction. Each cell has SQLite as it comes, then with the edit.

| keys | inserted | half deleted | nine tenths deleted | after `VACUUM` |
|---|---|---|---|---|
| random | 973; 1,279 | 917; 780 | 112; 114 | 89; 89 |
| ascending | 910; 809 | 910; 807 | 104; 98 | 82; 82 |
| descending | 1,605; 1,609 | 540; 540 | 107; 107 | 82; 82 |
| ascending in 40 places | 984; 1,670 | 506; 851 | 99; 166 | 87; 87 |

The last row is the worst case. InnoDB cures it by splitting at the insertion point when inserts are sequential, which is not built. Tills that use the extension have their own SQLite, and gain nothing.

## SQLite's own tests

They ran on the source of 3.55.0, check-in c63252be, with its assertions on: without the edit, with it, and with it for every split.

| | cases | fail without | fail with | for every split |
|---|---|---|---|---|
| `veryquick`, 1,335 files | 415,104 | 29 | 84 | 87 |
| The 77 files of `full` on b-trees, corruption, vacuuming, transactions, and faults in inserts and indexes | 192,800 | 0 | 5 | 5 |

No assertion and no integrity check failed, and no `btree*` file. The 29 expect a file to be read-only or unreadable, and the tests ran as root. These fail only with the edit:

| cases | why |
|---|---|
| `mmap1` (33), `mmapwarm` (1), `temptable2` (2), `autovacuum` (3, in both sets), and for every split `wal3` (1) | They expect an exact number of pages or of reads, such as 79 where there are now 80. |
| `wal` (6), `walckptnoop` (5), `e_walauto` (2) | The same for pages and frames, such as 298 and 302. |
| `stat` (2) | They list the cells of each page. |
| `corrupt4-2.3` (in both sets), `corrupt-8.2` | They damage a neighbour's cell in the parent, and expect an insert to notice. A split no longer reads that cell. `integrity_check` still reports both afterwards. |

With every split edited, two more cases fail within those same files. They were not looked at singly.

Run these again when the nodes' SQLite changes. The project's own test is `tests/sqlites/test_split_pages.py`, in which a node and Python's SQLite take turns on one file.
