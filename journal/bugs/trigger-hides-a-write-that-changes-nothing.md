# Two answers still rested on unsaved commits

**Found by** a model that held the bucket's puts, left one commit unsaved, and tried 24 ways for an open transaction to learn of it.

**Cause.** A write counted as "changed nothing", and so waited, only if `total_changes()` stood still. That also counts triggers. So with a `BEFORE INSERT` trigger,
`INSERT OR IGNORE` said at once that a voucher was used, by a commit that could still be lost. And `describe` never waited, so it named a column of an unsaved `ALTER TABLE`.

**Fix.** The first now goes by the count that the client is given. The second waits only for commits that change the schema. Treating it as rows would be less code,
but Python's `libsql` describes each statement, so its sales would wait for every busy page.

**Cost.** A write through an `INSTEAD OF` trigger has the count 0, and so now waits as rows do.

**Left.** An error of a whole request does not wait, such as `FOREIGN_KEYS` for a `DROP TABLE` that would reach an unsaved row. What it says of the transaction is true, and the manual says to rely on no more.

**What held.** Views, FTS4, FTS5, R-trees, pragmas, `dbstat`, `last_insert_rowid()`, deferred keys, scripts, a batch's conditions and savepoints.

**Test.** `test_what_tells_of_an_unsaved_commit_without_rows_waits`.

What was left has [since been fixed](count-rests-on-an-unsaved-commit.md).
