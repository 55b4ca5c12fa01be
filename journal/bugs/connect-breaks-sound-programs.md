# The guard broke sound programs

**Found by** an independent test of the clients' fixes, by a model.

**How it showed.** `fetchone` raised with rows that define `__eq__`. A function could not make a plain cursor. After a read, a script could not write to an attached file, and `INSERT OR FAIL` lost its earlier rows. `PRAGMA user_version` at start-up got the first write refused on a busy volume.

**Cause.** Earlier fixes compared rows with a sentinel, assigned to a built-in object's class, wrapped a script's writes in `BEGIN IMMEDIATE`, and took each pragma for a read of the whole volume.

**Fix.** A generator gives the rows, and a plain cursor is replaced. Only a script's checked write is wrapped, in a deferred transaction. `user_version` and `application_id` are compared by value, unless the connection sets them itself.

**Cost.** A query of each such number that was read, at the next write; not measured.

**Tests.** Those from `test_rows_are_never_compared` on in `python/tests/test_connect_paths.py`, and the two that name `user_version`.
