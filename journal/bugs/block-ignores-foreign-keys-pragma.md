# A `with` block ignored `PRAGMA foreign_keys`, and a rebuild deleted child rows

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** A block turned keys off and rebuilt a table. On a file its sales stayed, and through `fencepost.connect` the `DROP TABLE` cascaded. A block that turned keys on saved orphans.
- **Cause:** SQLite ignores that pragma in a transaction. Our block is one from its first line, and a file's only from its first change of a row.
- **Fix:** If the pragma would change the setting and the block has written nothing, its transaction ends, the pragma runs, and another begins. Earlier reads are checked at the next write.
  After a definition that is impossible, so the pragma waits for the end, and changes of rows raise until then if the schema has a key. Where a file ignores it too, as after `BEGIN` in SQLAlchemy's recipe, an ignored `OFF` makes that transaction's `DROP TABLE` raise if it could cascade.
  A review, by another model, found that my first version also refused harmless drops, a closing `ON`, and a block that had only read a pragma.
- **Rejected:** Raising for every ignored pragma. Rebuilds end with `foreign_keys = ON` inside their transaction, and work on a file.
- **Test:** `python/tests/test_connect_foreign_keys.py`.
- **Cost:** Such a block waits for its turn twice. As on a file, a closing `ON` after the block's writes does nothing, so keys stay off.
