# A policy that lists keys failed a finished recovery

- **Found by:** an independent test on MinIO with real policies, by a model.
- **How it showed:** Under a policy for 0.5's keys, `recover` exited with a 403 after it had finished. `consumers --confirm-all` ended with an unknown outcome, and nothing named the 403.
- **Cause:** Each recovery read `not-recovered`. An unknown outcome carries no cause. The manual's table lacked that key and `copyings/`.
- **Fix:** A recovery reads that key only if it has strays to delete. A node logs why a confirmation failed. The table has both keys.
- **Test:** `a_first_try_needs_no_right_to_the_list_of_other_tries`, `test_the_log_says_why_a_confirmation_has_failed`.
- **Cost:** None.
- **Left:** The command itself still says only that the outcome is unknown. Such a policy must allow the new keys.
