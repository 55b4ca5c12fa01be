# A small or full home refused what another node would have served

- **Found by:** an independent test of SQL, by a model.
- **How it showed:** A node of 9 GiB refused a report of 12 MB, because a node of 1 GiB had got the shop's first request.
- **Cause:** Whatever the home answered went to the client, also a refusal for its own lack of memory.
- **Fix:** A passed request names its sender's limit. A home answers that it has no room if its own is over an eighth lower, if the request ran into a slightly lower one, or if its memory is full. The sender passes it over for 10 s.
- **Not chosen:** Only running a refused request again. A transaction that has begun at the small home cannot move.
- **Tests:** `test_a_small_home_limits_no_large_node`, `test_a_home_whose_memory_is_full_is_passed_over`.
- **Cost:** A shop that gets requests on small and large nodes may have two homes, which take turns. Not measured.
