# A table with the name of a pragma's function stopped feeds, or aborted nodes

**Found by** an independent test of limits and access, by a model.

**How it showed.** A feed of rows called a sound database malformed if it had a table such as `pragma_table_list`. With deeply nested generated columns in `pragma_collation_list`, each node that decoded the commit overflowed its stack.

**Cause.** The decoder plants a table's statement in a scratch database, and queried that with `SELECT … FROM pragma_…`. The planted table took the function's place, so its expressions ran.

**Fix.** The decoder uses `PRAGMA` statements, which no table can replace.

**Test.** `crates/rows/tests/statements.rs`.

**Cost.** None.
