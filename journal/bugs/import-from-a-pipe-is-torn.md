# An import from a pipe saved half a transaction (open for changes in place)

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** `cat shop.db | fencepost import V -` saved pages that a crashed or running program had spilled into the file.
- **Cause:** A pipe shows neither the `-journal` nor the lock, and nothing looked at the pages.
- **Fix:** A database from a pipe gets `integrity_check`, or `quick_check` if that needs a function or a collation of its own program. A flaw of its trees, or of an index on stored values in binary order, refuses it.
- **A wrong first try:** Every flaw counted. An independent test of the fix, by a model, showed that this refused sound copies with an index on `round()` or on a replaced `lower()`, or with some FTS4 tables.
- **How much it finds:** We piped files in the middle of 48 random transactions that inserted, deleted, lengthened rows or changed an indexed column. It refused all 47 that had changed a page. It refused none of 12 that changed only values without an index, at the same length.
- **Why those stay open:** SQLite writes the header's counter only at the commit. So such a file is a sound database, which a program could have committed with just those rows changed. No check of the bytes can refuse the one and take the other.
- **A redirected file is no pipe:** With `import V - < shop.db` the command finds the file's name, and checks its journal and its lock (`test_a_file_on_standard_input_is_checked_like_one_that_is_named`). A real pipe carries only bytes. Its writer may have ended, or have read them from another machine.
- **Not chosen:** Refusing every database from a pipe would end `export V - | import W -`, and imports of compressed backups.
- **Test:** `tests/commands/test_piped_imports.py`. What they miss is no fault of the import: `cat` alone copied 11,818 uncommitted rows into a file that passed `integrity_check`.
- **Cost:** One more pass over a piped database; not measured. One that was damaged before now needs its file's name.
