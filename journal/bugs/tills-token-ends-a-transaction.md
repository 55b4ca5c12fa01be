# A till's token ended another client's transaction

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** With a token for `--all --till`, `DELETE /v1/volumes/V/transactions/ID` rolled back a sale. The manual demands `--all --write`.
- **Cause:** The route asked whether the token may commit.
- **Fix:** It asks for the right that changing any consumer needs. A table now tries HTTP's routes with nine kinds of token, and found no other mistake. gRPC has no such table.
- **Test:** `test_each_route_takes_just_the_tokens_that_the_manual_names`.
- **Cost:** None.
