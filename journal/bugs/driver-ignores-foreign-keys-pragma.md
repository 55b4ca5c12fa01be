# The DB-API driver ignored `PRAGMA foreign_keys` after a query

- **Found by:** an independent test of the Python driver, by a model, before its release.
- **How it showed:** A program turned foreign keys off, ran a query, and turned them on again. They stayed off, with no error. An `OFF` after a query, or at the start of a block, was lost in the same way.
- **Cause:** SQLite ignores that pragma in a transaction. The driver's begins with any statement, and that of `sqlite3` only with a write. [`fencepost.connect` had the same bug](block-ignores-foreign-keys-pragma.md).
- **Fix:** The pragma raises if it would change the setting and the transaction has had no `BEGIN`, savepoint or write. After one of those it is ignored as on a file, which Django relies on.
- **Rejected:** Replaying the queries under the new setting. Programs often read the setting first, and that read would then differ.
- **Test:** `test_a_change_of_foreign_keys_that_sqlite3_would_heed_is_not_ignored`.
- **Cost:** Such a program needs a `commit()` before the pragma.

The same test found that `db.mode = "readonly"`, in lower case, let a lone write through under `autocommit`. A mode that is set later is now checked as that of `connect` is.
