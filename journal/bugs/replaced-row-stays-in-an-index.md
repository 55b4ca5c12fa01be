# An erased customer stayed in a full-text index

- **Found by:** a reading of other projects' bug reports, by a model.
- **How it showed:** A till corrected a customer with `INSERT OR REPLACE`. The customer was later erased by the manual, every step succeeded, and the index's vocabulary still had the old name.
- **Cause:** A replacement runs no trigger for the old row, so the index is never told to remove its words. A node's `VACUUM` only merged segments, which drops the words that have been removed. Any virtual table that triggers fill has this fault, so an R-tree has it too.
- **Fix:** `erase` copies the oldest state that it keeps to a temporary file. There it notes what each index holds, fills it afresh, and refuses if it had held more. It fills an index by `rebuild`, or by running the index's own insert triggers once for each row. It also refuses an index that it cannot fill, until the operator names it with `--trust-index`.
- **Tests:** `tests/test_stale_indexes.py`.
- **Cost:** A shop that has such an index is read whole, and its indexes are built once, on the machine that runs the command. Other shops cost a read of their schema.

## What else was tried

| design | why not |
|---|---|
| `VACUUM` rebuilds each index unasked | A program may index only some rows, and the others would then turn up in its searches. An index without content cannot be rebuilt. |
| `VACUUM` runs SQLite's `integrity-check`, and fails. This was built first. | That check demands equality, so a shop that indexes only some rows, or has its own tokenizer, could never be vacuumed again. It does not see an R-tree, an index with its own text, or one without content that lists the old row under another id. And a large shop is vacuumed through the extension, which had no check. |

## What it cannot see

Words are compared by the number of rows that have them. So a stale word passes if a live row that the index leaves out has the same word. That word is in the shop anyway.
A virtual table with rows of its own that no trigger fills has nothing to be compared with, and the manual says to delete from it.

## The independent check

An independent test, by a model, found no shop of 174 that passed with the name still in its head. It found two faults in what the command says:

- A sound index whose triggers stamp the time, or let an R-tree choose its ids, is refused, and the advice was to delete the rows that differ, which were all of them. The advice is now to search it for the customer. It is still refused, since leaving out the columns that differ could leave out the name.
- If the `VACUUM` is left out, the check passes, and the deleted words are still in the index's older segments. The command now says so. It cannot refuse, as a shop that goes on selling has always deleted something since its last `VACUUM`.
