# `sql --json` dropped columns of a repeated name

**Found by.** An independent test of SQL, by a model.

**How it showed.** A join printed only the last `id`.

**Cause.** Each row was collected into a map by its columns' names.

**Fix.** A name that comes again is numbered, as `id:1`.

**Test.** `tests/commands/test_command_outcomes.py`: `test_json_has_every_column_of_a_repeated_name`.

**Cost.** The plain name now has the first such column, not the last.
