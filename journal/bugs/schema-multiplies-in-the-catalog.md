# One schema took a node past its memory

- **Found by:** an independent test of SQL, by a model.
- **How it showed:** A default of 1 MB and 1,500 indexes on `substr` of its column took 1.7 GB in each connection. An index that named a generated column 20,000 times made each read of the shop run out of time.
- **Cause:** Each index got a copy of the default, parsed its table again, and searched a list for each of its words. A long name in the reason why an index is the nodes' was copied too.
- **Fix:** A table is parsed once, and its indexes share its defaults. A node keeps no rare values at all. Reasons are cut to 120 characters, and an index follows at most 128 uses into generated columns. So a catalog grows only with its schema. The memory for judging the longest statement is charged first.
- **Test:** `tests/sqlites/test_large_schemas.py`.
- **Cost:** An index past that limit belongs to the nodes.
