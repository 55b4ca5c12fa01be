# A missing semicolon made `migrate` drop a statement

**Found by.** An independent test of `migrate`, by a model.

**How it showed.** After a `BEGIN`, a `COMMIT` or a `PRAGMA foreign_keys` without a semicolon, the next statement never
ran, and the shop was called migrated.

**Cause.** Those statements are left out, and were known by their first word.

**Fix.** A statement is left out only if all its words fit. A longer pragma goes to SQLite, which refuses it. `BEGIN ...
READONLY` is refused too.

**Test.** `tests/commands/test_migration_scripts.py`: `test_a_script_that_cannot_run_as_written_saves_nothing`.

**Cost.** A faulty script that has run is now refused, and must be taken out of its folder.
