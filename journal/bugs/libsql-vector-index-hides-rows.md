# An imported libSQL file counts no rows

**Found by** a trial with outside clients, by a model.

**How it showed.** After the import of a file with a vector index, `count(*)` of a table of 2 rows was 0. A file with `RANDOM ROWID` imported, and then every query advised a restore.

**Cause.** libSQL keeps vectors in a table of its own, and leaves the index's b-tree empty. SQLite loads a schema without checking its functions, and takes any full index for a list of the table's rows.

**Fix.** `import` opens the file with the nodes' SQLite, and refuses an index on a function that they lack, another dialect, a later format and a cipher. A node refuses to read the root of such an index, however it came, unless the statement drops it.

| foreign thing | what a node did | now |
|---|---|---|
| unknown function in an index | wrong, if its program leaves entries out | refused at import and at the search |
| unknown collation | SQLite avoids the index, or fails | imports, as tills may need it |
| unknown syntax or format | error, with wrong advice | refused; the error names the dialect |
| reserved bytes alone | right | imports |
| a cipher | error | refused if the header shows it. A file that is all noise is pages like any other, and a node calls it no database |
| a damaged schema | error | imports with a warning, as a damaged copy may be the only one |

**Options left.** Refusing only an index whose b-tree is empty would spare programs with a harmless function, but guesses at what other forks do. Denying the table in the authorizer would also stop reads by rowid.

**Cost.** A node no longer answers from an index on a program's own function. The error says to use `NOT INDEXED`.

**Tests.** `tests/sqlites/test_foreign_files.py`, with libSQL itself.

**Tried once with the real programs.** Files of Turso 0.8.4 with MVCC, index methods, materialized views, custom types, arrays and a cipher were refused. Its `NULLS LAST` in an index passed for damage, as I had listed the errors that mean a dialect;
now the errors that mean damage are listed. SQLCipher with a plain header was refused, and without one it is noise.
