# An import took a new database in the middle of its first transaction

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** While `sqlite3 new.db < dump.sql` ran, or after it was killed, `import` replaced a shop with pages that were no database. So did Python's `import_file`.
- **Cause:** SQLite writes the header only at the commit, and a file without one was not checked at all.
- **Fix:** A file that starts with zeros is checked for a journal and a lock too. From a pipe it is refused if its first page is zeros, and a leaf of an SQLite tree comes before any SQLite header. One that has spilled only the overflow pages of a long value still passes for plain pages.
- **A gap in it:** An independent test of the fix, by a model, emptied a shop with a load that still fitted SQLite's cache, so that its file had no bytes. An empty file is now refused if it is reserved, or its journal is begun. Python takes that lock for a moment to find out.
- **Test:** `test_a_file_in_its_first_transaction_is_not_imported`, and `test_a_new_database_in_its_first_transaction_is_refused` for pipes.
- **Cost:** One more pass over piped pages that start with zeros.
