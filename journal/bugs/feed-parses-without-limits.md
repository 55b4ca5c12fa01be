# A feed of rows parsed statements with no limit on memory

**Found by** an independent test of limits and access, by a model.

**How it showed.** One table with a `CHECK` of 9 MB took a node of 1 GiB to nearly twice that.

**Cause.** The decoder's SQLite ran outside the accounts of SQL over HTTP, and on the node's own threads.

**Fix.** The accounts moved to the crate `account`. A statement is parsed under a connection's allowance and a deadline, on a thread with a large stack. Past the allowance it is `too_large`. On a full node it is `overloaded`.

**Test.** `a_statement_that_takes_too_much_memory_to_parse_is_too_large` in `crates/rows/tests/statements.rs`.

**Cost.** A change of thread for each new or altered table (not measured). A statement that SQL over HTTP could not load on this node no longer gives rows on it.
