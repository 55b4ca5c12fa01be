# An import took another program's open transaction

**Found by.** An independent test of the core, by a model.

**How it showed.** With `journal_mode=MEMORY`, rows that were later rolled back were in the volume.

**Cause.** A large transaction spills into the file. Only SQLite's lock shows that, and nothing looked at it.

**Fix.** The command asks the system for a writer's lock after each chunk, and also compares the header. Python asks
SQLite, which also knows the locks of its own process.

**Test.** `tests/commands/test_live_files.py`: `test_pages_of_an_open_transaction_are_not_imported`.

**Tried and left.** Holding a reader's lock for the whole upload would be simpler, but would fail the file's own program
for minutes.

**Cost.** A database that a program holds in exclusive locking mode is refused, as SQLite would refuse to read it.
