# A wrong clock made retention drop fresh history

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** A node 40 days ahead, or commits dated by one 40 days behind, lost states of the last minute under a retention of 30 days.
- **Cause:** Expiry compared two nodes' times of day.
- **Fix:** A segment also has to be older than the retention by the bucket's clock: its `Last-Modified` against that of an object just written.
- **Test:** `a_clock_that_is_ahead_drops_nothing_early`, `commits_from_a_clock_that_was_behind_do_not_go_early`.
- **Attempts:** At first a segment that was due by the node's clock, and a moment too young by the bucket's, waited a minute for the next round. It now waits 3 s.
- **Cost:** With a retention, three small requests for each look at the setting, and one for each segment that is due. History goes later after a merge, and up to one retention later in a copy.
