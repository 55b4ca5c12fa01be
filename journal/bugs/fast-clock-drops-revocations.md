# A fast clock on the operator's machine dropped revocations

- **Found by:** a reading of the code, by a model. The test then showed it.
- **How it showed:** A revocation from a machine that was over 30 days ahead took tokens that had not expired off the list. A node that started later would accept them.
- **Cause:** Old entries were dropped by that machine's clock alone.
- **Fix:** The store's clock must agree.
- **Test:** `a_clock_that_is_far_ahead_of_the_stores_drops_no_revocation`.
- **Cost:** One object under `probes/`, when there is an entry to drop.
