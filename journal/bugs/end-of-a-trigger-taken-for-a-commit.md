# The `END` of some triggers was taken for a commit

**Found by.** A comparison of the places that cut SQL into statements, by a model. It was seen in a unit test, and not on a cluster.

**How it showed.** After `BEGIN; CREATE TEMP TRIGGER ... END;`, or the same with `EXPLAIN CREATE TRIGGER`, the code that
follows a script's transactions held that none was open. The shell decides by that where it may cut a script into
requests, and a node whether a refused script has left a transaction behind. Nodes refuse temporary triggers, so such a
script fails in any case, but they do run an `EXPLAIN`.

**Cause.** The shell asked SQLite where a statement ends. `Nesting` had a rule of its own, which knew only `CREATE TRIGGER`.

**Fix.** Both use `Progress` in `dbfile/src/words/statements.rs`.

**Test.** `only_the_outermost_release_or_an_end_outside_a_trigger_closes_a_transaction` in `sql/src/nesting.rs`, and
`each_statement_ends_where_it_does_for_sqlite` in `dbfile/src/words/tests.rs`.
