# A recovery that was killed near its end needed a new prefix

- **Found by:** the notes of [an earlier fix](recovery-goes-on-with-a-wrong-generation.md).
- **How it showed:** If the backup had new commits by then, `recover` refused the prefix, and all had to be copied again.
- **Cause:** The first try had sent deletes that could hit the newer generation. And it might only be paused, so its settings and its identity could land among the second's.
- **Fix:** Deletes now come after the identity. The second try puts a *hold* in the identity's place, which stops the first from finishing, and then replaces its settings. This also covers a newer generation with the same commits, so the code for that case is gone.
- **Test:** `a_recovery_that_is_killed_at_any_request_goes_on_with_the_newest_generation`. `one_that_wakes_beside_the_next_mixes_no_generations` pauses two recoveries at every pair of requests.
- **Cost:** One more read for each setting that is replaced.
- **Still refused:** A generation that lacks one of the first try's settings, as after a take-over, since no delete can outlast a late put. So is a marker of 0.5, which does not list them.
