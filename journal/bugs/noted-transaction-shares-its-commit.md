# A transaction with a note shared its commit, and `revert` undid the others

- **Found by:** an independent test of connectors and head office's tools, by a model.
- **How it showed:** A script for the shell had a good push, a wrong push and a sale. `revert` of the wrong push undid all three.
- **Cause:** The shell packs transactions into a request, which is one commit with the last note.
- **Fix:** The shell sends a transaction with a note alone. A node refuses a request that commits one together with another. A note outside any transaction still labels all that its request commits.
- **Test:** `test_the_shell_gives_a_noted_transaction_a_commit_of_its_own` and `test_a_transaction_with_a_note_shares_its_commit_with_no_other`.
- **Cost:** A script waits for the bucket once for each note. A program that packed such transactions must send them apart.
