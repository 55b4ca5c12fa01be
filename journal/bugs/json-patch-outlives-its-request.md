# `json_patch` and `snippet` ran on after their request had ended

**Found by** an independent test under stress, by a model.

**How it showed.** Merges of two objects with 200,000 keys kept all of a node's cores busy 20 s after their refusals, and another shop's report got `SQLITE_NOMEM`.

**Cause.** Both take quadratic time within one call, and neither allocates nor looks for an interruption meanwhile.

**Fix.** The node's SQLite looks at the watchdog's sign for each key of a patch, and whenever an FTS5 function asks for a hit.

**Cost.** One load each time.

**Test.** `test_a_function_of_quadratic_time_ends_with_its_request` in `crates/sql/tests/test_sql_runaways.py`.
