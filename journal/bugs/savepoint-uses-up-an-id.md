# A sale that was rolled back to its savepoint used up its id

**Found by** an independent test of SQL's leads, by a model.

**How it showed.** `SAVEPOINT`, `fencepost_id`, a failed sale, `ROLLBACK TO` and `RELEASE` saved the id alone. The resend got `ALREADY_SAVED`.

**Cause.** Only SQLite's rollback hook cleared the id and the note, and `ROLLBACK TO` does not call it.

**Fix.** The connection tracks savepoints, by what the authorizer is told. A rollback to one undoes a later id or note. A write while that savepoint is still
open takes the id again, as a second try would otherwise run unprotected.

**Failed attempt.** Refusing that write. An existing test showed that released programs may rely on it.

**Test.** `test_sql_outcomes.py`, the tests with savepoints. **Cost.** None on a sale without savepoints.
