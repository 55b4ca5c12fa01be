# A read of a page past the end took up to 32 GiB

- **Found by:** an independent test of the core, by a model.
- **How it showed:** On a node whose replica was catching up, a read of page 30,000,000 got its 404 and left 230 MiB in a cache of 8.
- **Cause:** The read began before the replica had the state, so the page was fetched as zeros and cached. The disk's index then grew to its number.
- **Fix:** The cache admits no page past the end of the state that it was read at.
- **Test:** `a_page_past_the_end_is_not_kept`.
- **Cost:** None.
