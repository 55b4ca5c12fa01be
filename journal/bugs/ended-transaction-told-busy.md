# A transaction that an operator had ended was told to run again

- **Found by:** an independent check of clients' records, by a model.
- **How it showed:** An operator ended a transaction while its `UPDATE` waited for a lock. That request then got `SQLITE_BUSY`, so the Python driver ran the transaction again, and saved it.
- **Cause:** Only the start of a request looked whether its transaction had been ended.
- **Fix:** Any failure of an ended transaction becomes `TRANSACTION_ENDED`, unless it may be saved.
- **Test:** `test_a_waiting_request_hears_that_an_operator_has_ended_it`.
- **Cost:** None.
