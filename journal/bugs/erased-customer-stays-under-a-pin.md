# An erased customer stayed under a deleted fork's pin

- **Found by:** two independent tests, of history and of backups, by models.
- **How it showed:** After any `migrate --dry-run`, or a fork that was deleted as the manual says, erasing's steps succeeded and a segment kept the customer.
- **Cause:** The parent's pass still saw the pin. Only a second pass would have dropped that state, and the last step had ended all passes.
- **Fix:** [A sweep](../collection-compares.md) compares the states that a shard keeps with the pins. One without a pin starts a pass in which nothing expires, with or without a retention.
- **Test:** `a_fork_is_named_until_it_is_erased_too_and_then_its_state_goes_without_a_retention`, and `tests/test_erasing.py`.
- **Cost:** That pass rewrites the shard's oldest segment.
