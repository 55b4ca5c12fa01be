# An `EXPLAIN` that was repeated after `DROP TABLE` crashed nodes

**Found by** an independent check of clients' records, by a model.

**How it showed.** One request killed a shop's home with SIGSEGV, and then the node that ran it in its place. After `DROP INDEX`, a repeated query plan still named the index.

**Cause.** A connection keeps its prepared statements. SQLite compiles one again when it finds the schema changed, but an `EXPLAIN` never looks, and so listed a table that had been freed.

**Fix.** No `EXPLAIN` is kept. Nor is a `CREATE` or `DROP`: what the authorizer had learnt of one with `IF NOT EXISTS` or `IF EXISTS` would hold only for the old schema. That part was found by reading.

**Cost.** Those statements are compiled each time.

**Test.** `test_an_explain_that_is_repeated_follows_the_schema` in `crates/sql/tests/test_sql_connections.py`.
