# Under `unsaved/`, a refusal could rest on a commit that was then lost

- **Found by:** a model that followed up an older lead.
- **How it showed:** While a row that refers to `stock` waited for the bucket, `DROP TABLE stock` was refused at once for that row's sake. On the plain URL it [waited](count-rests-on-an-unsaved-commit.md).
- **Cause:** Every refusal under `unsaved/` was exempt, since a `ROLLBACK` fails if what the transaction saw is lost. But a batch has no `ROLLBACK`, and a baton names only the state of an earlier request.
- **Fix:** A refusal is exempt only if its request came with the turn, whose state is then in its baton.
- **Test:** `test_a_refusal_waits_unless_a_rollback_can_take_it_back`.
- **Cost:** Such a refusal can wait for one put.
