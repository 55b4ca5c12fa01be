# A deferred commit stayed unknown for good

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** A transaction ended with a `ROLLBACK TO` that undid its first write, and the answer to its `COMMIT` was lost. Every `settle()` raised `OutcomeUnknown`.
- **Cause:** The savepoint took the id along, and the driver sent it again only with another statement.
- **Fix:** It sends the id before `COMMIT` whenever the node may lack it.
- **Test:** `test_so_it_has_if_that_was_its_last_statement`.
- **Cost:** One more request for such a transaction.
