# An index on the record of migrations lacked a row

**Found by.** An independent test of `migrate`, by a model.

**How it showed.** `integrity_check` failed after such an index was built aside.

**Cause.** The step's own row was inserted before the index was in the schema.

**Fix.** It is inserted afterwards.

**Test.** `tests/commands/test_index_builds.py`: `test_an_index_on_the_record_has_its_own_steps_row`.

**Cost.** None.
