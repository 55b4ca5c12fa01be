# A leaked token could not be stopped

- **Found by:** a review of earlier records, by a model.
- **How it showed:** A token worked until its expiry, whoever had it.
- **Cause:** Tokens were checked by their signature alone.
- **Fix:** `fencepost token --revoke` adds the grant to the object `revoked`. Nodes read it before they serve and every 5 s, refuse what it lists, and end its streams.
- **Test:** `test_a_revoked_token_ends_its_feeds_and_stays_out_after_a_restart`. `test_a_damaged_list_of_revoked_tokens_is_cured_as_the_manual_says` follows the manual's two cures, which needed no change of code.
- **Cost:** One read of the bucket for each node every 5 s, and a new kind of object.
