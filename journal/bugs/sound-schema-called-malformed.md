# A feed of rows called sound schemas malformed

**Found by** an independent test of the clients, by a model.

**How it showed.** The feed stopped for good if a `CHECK` or a generated column used an application's function with the name of one of SQLite's, or if any table's name was in Latin-1. A default in Latin-1 came with U+FFFD.

**Cause.** The node's SQLite checked the call against its own function. Names had to be UTF-8, and statements were converted with loss.

**Fix.** Before a statement is planted, each of SQLite's functions that it may name is hidden by one that takes any arguments. Bytes that are no UTF-8 pass through SQLite as private characters, and are put back.

**Test.** `crates/rows/tests/rows/writers.rs`.

**Cost.** A list of SQLite's functions for each new or altered table. Not measured.
