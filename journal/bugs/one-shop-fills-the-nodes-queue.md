# One shop's overload had its node refuse all shops

- **Found by:** `benches/overload.py`.
- **How it showed:** One shop was sent three times what its node could save, in batches. Over 1% of other shops' sales were refused.
- **Cause:** A node that is short of CPU had one queue for all new requests, and that shop kept it full.
- **Fix:** The requests of a volume that has over an eighth of all waiters go to a queue of their own. See [the options](../three-times-capacity.md).
- **Test:** `one_volumes_crowd_gets_what_others_leave_and_does_not_delay_them`.
- **Cost:** While others overload the node too, such volumes together are sure of only a quarter of its starts.
