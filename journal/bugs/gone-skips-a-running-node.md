# `log-buckets --gone` passed over a running node

- **Found by:** [an independent check of log buckets](../check-of-log-buckets.md), by a model.
- **How it showed:** A salvage under running nodes lost 201 acknowledged commits, and a switch went ahead past a node's refusal.
- **Cause:** The option left out every mark with that address. And a salvage, which fences nobody, rewrote lanes that were whole.
- **Fix:** Only a mark that has gone unanswered for 15 s is left out. A salvage does nothing unless some lane is damaged.
- **Test:** `no_call_fails_while_the_log_goes_back_to_the_main_bucket_and_out_again`, `a_salvage_is_needed_only_once_two_buckets_are_lost`.
- **Cost:** The command takes 15 s more when a node has died.
