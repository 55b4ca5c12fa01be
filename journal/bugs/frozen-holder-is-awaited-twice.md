# A frozen home stopped its shop for 3 s

- **Found by:** [an independent check of SQL under faults](../check-of-concurrent-sql-under-faults.md), by a model.
- **How it showed:** Six tills had a transaction open, and none saved a sale for 3.1 s.
- **Cause:** No other node can go on with an open transaction, so its holder gets a second more than other silent nodes. Each request got that second anew: first the `COMMIT`, and then the till's `ROLLBACK`.
- **Fix:** The second counts from the start of the holder's silence. The same script now shows 1.8 s, in a debug build on a busy machine.
- **Test:** `a_frozen_holder_has_its_grace_only_once`.
- **Not chosen:** A shorter grace. Every short stall of a home would then end its open transactions.
- **Cost:** None.
