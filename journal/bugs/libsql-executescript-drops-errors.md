# The manual's way to migrate from Python hid every error

**Found by** an independent test of SQL, by a model.

**How it showed.** libSQL's `db.executescript` returned normally when the node refused the script.

**Cause.** That method drops its result. The node answers rightly, so nothing on our side can make it raise. With `libsql` 0.1.11 it is just as silent on a local file, so this is no fault of Fencepost.

**Fix.** The manual names the cursor's method, which raises. The connection's method stays as it is.

**Cost.** None.

**Test.** `test_a_script_that_is_refused_raises_in_python` in `crates/sql/tests/test_sql_migrations.py`.

**Looked at again for 0.6.** On `:memory:`, `executescript("selec 1")` returns `None`, so the error is dropped whatever its source, and no status, body or broken connection could get through.
drizzle-kit's exit code is likewise its own choice, after it has been given the error. The test's case `connection` is back, as expected to fail, and this is a known issue.
