# The DB-API driver ignored `PRAGMA foreign_keys` after a query

- **Found by:** an independent test of the Python driver, by a model, before its release.
- **How it showed:** A program turned foreign keys off, ran a query, and turned them on again. They stayed off, with no error. An `OFF` after a query, or at the start of a block, was lost in the same way.
- **Cause:** SQLite ignores that pragma in a transaction. The driver's begins with any statement, and that of `sqlite3` only with a write. [`fencepost.connect` had the same bug](block-ignores-foreign-keys-pragma.md).
- **Fix:** The pragma raises if it would change the setting and the transaction has had no `BEGIN`, savepoint or write. After one of those it is ignored as on a file, which Django relies on.
- **Rejected:** Replaying the queries under the new setting. Programs often read the setting first, and that read would then differ.
- **Second fix:** That refused a block whose first statement is the pragma, which `sqlite3` heeds. And after a write the pragma was still ignored, so a later `DELETE` cascaded.
  Now it holds wherever the transaction has sent nothing and had no `BEGIN`. Any other `OFF` raises. An `ON` waits for the transaction's end, and writes raise until then, since many blocks end with one. Django's backend asks for neither inside `atomic`.
- **Tests:** `test_foreign_keys_can_be_turned_off_as_a_block_begins`, `test_foreign_keys_that_cannot_go_off_say_so`, `test_no_write_passes_foreign_keys_that_are_due_to_go_on`.
- **Cost:** A program that turns them off after a query or a write needs a `commit()` before the pragma.

The same test found that `db.mode = "readonly"`, in lower case, let a lone write through under `autocommit`. A mode that is set later is now checked as that of `connect` is.
