# A log bucket that froze during a takeover stopped sales for 7 s

- **Found by:** an independent test of the log of 0.7, by a model.
- **How it showed:** The sequencer was killed, and a bucket froze 0.2 s later, as when a zone goes. It showed in 16 of 18 takeovers.
- **Cause:** The successor confirmed the identities of just those buckets that it had fenced first.
- **Fix:** It confirms any two that have shut the batch out. The third counts once its fences are stored, and a lease has been waited out again from then.
- **Test:** `a_bucket_that_freezes_in_a_takeover_does_not_hold_it_up`.
- **Cost:** None.
