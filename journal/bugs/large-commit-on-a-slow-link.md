# Python's large commits never got through a slow link

- **Found by:** A review of Python's client, by a model, and then reproduced.
- **How it showed:** At 1.8 MB/s, a commit of 30 MB ended as `OutcomeUnknown`, while one of 36 MB was saved.
- **Cause:** A commit of up to 32 MiB is one call, which had 12 s whatever its size. A larger one is streamed, and has 12 s for each part.
- **Fix:** A call has as long as its parts would have.
- **Test:** `test_a_large_commit_has_time_for_a_slow_link`, which failed without the fix.
- **Attempts and wrong guesses:** None.
- **Cost:** Behind a proxy, such a commit notices a frozen node later: 12 s more for each 2 MiB.
