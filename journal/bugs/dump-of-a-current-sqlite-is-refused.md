# The dump of a current `sqlite3` was refused

**Found by** a trial by the manual, by a model.

**How it showed.** Any table with `AUTOINCREMENT` and rows gave "cannot change that setting".

**Cause.** That shell now sets `writable_schema`, to create `sqlite_sequence` if it is missing. A node allows neither.

**Fix.** In a script, `fencepost sql` leaves both out, since SQLite has made the table by then. A dump that goes on to insert into `sqlite_schema`, for a virtual table, is told to use `import`.

**Cost.** None.

**Test.** `test_a_dump_with_autoincrement_loads_and_one_with_a_virtual_table_names_import` in `tests/commands/test_sql_scripts.py`.

**Later,** an independent test, by a model, found that `migrate` still refused such a dump. It now leaves the same two statements out. A case of `test_a_sound_script_runs_once` shows it.
