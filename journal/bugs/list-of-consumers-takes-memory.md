# The list of consumers took gigabytes

- **Found by:** an independent test of guards and limits, by a model.
- **How it showed:** One `GET /v1/consumers` for 100 consumers of 14,000 shops took a node of 1 GiB to 2 GiB.
- **Cause:** The answer was built whole, at 1.4 KB for each position, and counted as 1 MiB.
- **Fix:** Over HTTP it is sent one consumer at a time. Over gRPC, where it is one message, its positions are charged before it is built.
- **Test:** `test_the_list_of_consumers_is_not_built_in_memory`.
- **Cost:** Over gRPC a list that does not fit the budget for large reads is refused.
