# Rare values still reached an index

**Found by** an independent test, by a model. Tills with SQLite 3.38, 3.40, 3.44 and 3.54 ran 21 scripts, and a node ran `integrity_check` after each. Reading gave the rest.

| way past the [guard](../two-sqlites.md#values-that-no-schema-shows) | fix |
|---|---|
| One transaction deletes a row and inserts it again, as a reload of a table does. The table is as before, and the entry is the till's. | The index's old and new entries are compared too, and the rows that they name are looked at. |
| `REINDEX` beside a write to the table | SQLite announces the table's root, and the running statement's text tells. My first version missed a leading semicolon. |
| A row that is older than its column, whose default is rare | A record that lacks a field is judged by the default. |
| JSON5: `\x61`, `\v`, an escaped line end, 16 hex digits and `Infinity` differ between 3.44 and 3.54. Single quotes and comments hid a number from its key. | They are rare too, as is `\0`. Python's `json.dumps` writes `Infinity`. |
| An index that makes its JSON of pieces, or with `lower` of `\U0061` | No row shows the first, so that index belongs to the nodes. The second is rare. |
| A `STORED` column that a till fills and a node indexes later | The node checks it as it does an unlisted one. So `migrate` no longer builds that index aside. |
| A client library's import | Refused for any such index. A node sees the pages once, and cannot tell whose a page is in time to look at its rows. |
| Tills of 0.4 | `verify --records` runs the nodes' `integrity_check` on a temporary copy of each shop that has such an index or one of the nodes, and prints the cure. |

Refusing every write to a page that has a rare row would have been simpler for the first. But one such row in the last leaf would stop all sales.

**Cost.** On 100,000 documents of 200 bytes, inserting all in one commit took 611 and 823 ms of the till's CPU, and changing one indexed value 1.6 and 1.9 ms (two runs, debug build, a busy machine, no run without the fix).

**Still open.**

- An older SQLite's scan differs from the index. A VFS does not see which expression a query has, so it could only refuse every read of the row's page, or of the index until the whole table is checked. The check before a search was [tried in 0.4](../two-sqlites.md#options).
  A file does just the same, so the manual has it among SQLite's own doings. `test_a_till_searches_for_a_rare_value_as_in_a_file_of_a_newer_sqlite` has 3.40 search a volume, and a file that only 3.54 has written: the answers are equal, and both find the row only by the index.
  So did a file from `apsw` with 3.55, for an empty blob in `substr`, on which 3.54 still agrees with 3.40.
- By reading: a till may index a `STORED` column in which another build has misread a number, and a JSON5 comment before the colon still hides a number. Both are [fixed since](conversions-pass-the-guard.md).

**Tests.** `test_rare_values.py`, `test_other_imports.py` and `test_verify.py` in `tests/sqlites`.
