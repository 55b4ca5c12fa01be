# After a lost answer, `last_insert_rowid()` was an older sale's

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** The answer to a `COMMIT` was lost, and the next statement put its line under another customer's sale, 10 times of 10.
- **Cause:** The session lives in the baton. A commit that is settled by its id gives none, so the driver went on with the one from before the transaction.
- **Fix:** It keeps the transaction's last baton, which has that session. Before its next request it sends `ROLLBACK` with that, and gets an idle one. Released nodes do this already.
- **Test:** `test_the_session_is_that_of_a_commit_whose_answer_was_lost`.
- **Cost:** One more request after a lost answer.
