# A late put of an abandoned recovery damaged the next one's cluster

- **Found by:** reading, by a model. The new test then showed it.
- **How it showed:** A recovery met damage, and one to an earlier time followed in the same prefix. A segment that the first had sent landed afterwards. The shard was then damaged, as it "mixes objects of different times".
- **Cause:** A segment with commits past the heads counts as proof of a stale manifest. The second recovery deleted only what was there by then.
- **Fix:** The marker has the keys that each try may store. The one that finishes writes those that it does not need to `not-recovered`, and a node looks there before it calls an object such a proof. The first tenure is also later than theirs, so that sweeps delete them.
- **Options:** An empty object at each key would stop the puts, but only until a sweep deletes it.
- **Test:** `a_late_put_of_an_abandoned_recovery_is_not_taken_for_lost_commits`.
- **Cost:** The marker has about 45 bytes for each object. A node of 0.5 does not read the list.
