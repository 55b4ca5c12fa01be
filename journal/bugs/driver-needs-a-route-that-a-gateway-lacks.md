# Behind a gateway for SQL alone, the driver no longer failed over

- **Found by:** an independent test of the reworked Python driver, by a model.
- **How it showed:** A gateway passed only `/v1/volumes/V/sql/`. After a lost request, `transact` raised a plain `OperationalError` with its 404, where 0.7 saved the sale.
- **Cause:** A replay [asks another route](driver-replays-what-was-ended.md) whether it may go on, and any lasting refusal of that question was final.
- **Fix:** A proxy's refusal raises `RolledBack`, which names the route. `transact` and lone writes then run again. First the driver sends a query with the old baton, whose node tells if an operator has ended the transaction.
- **Rejected:** Going on without an answer, which would commit across a deletion in silence. A route under `/sql/` would be better, but takes a change of the nodes.
- **Wrong guess:** That the `ROLLBACK` of the old stream would tell of an operator's end. It succeeds.
- **Limits:** Behind such a gateway, `transact` runs again after a deletion, and after an operator's end that the node has forgotten. That is a whole new transaction.
- **Test:** `test_behind_a_gateway_for_sql_alone_a_lost_transaction_is_run_again`, and the one after it.
- **Cost:** There a `with` block raises `RolledBack`, where 0.7 went on.
