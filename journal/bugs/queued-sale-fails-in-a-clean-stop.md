# A quick sale failed in a clean stop

- **Found by:** an independent test of the locks across a failover, by a model.
- **How it showed:** It queued for 4.6 s behind a slow till, then waited for a slow till of another shop, and passed its deadline at 8.5 s. The bug was never released.
- **Cause:** The second try closed every shard as soon as the slow holder had ended, so only the head of its queue was served.
- **Fix:** A shard grants locks for 0.5 s more after the end of a hold that had lasted 2 s when the second try began. Each lock that is granted so gets its full time. Serving waiters by their age was the first idea, but the sequencer does not see those who queue inside a node, and a node's next reservation looks new.
- **Test:** `a_writer_that_has_queued_behind_one_slow_holder_waits_for_no_other_volumes`.
- **Cost:** A stop can wait 14.5 s instead of 11. **Still open:** if a till that is let in so is slow too, other shops' writers wait up to 9 s and can fail, as can those behind it. Only handing the locks to the successor would cure that. `known_issue_two_slow_holders_in_a_row_keep_other_volumes_waiting_in_a_stop` shows it.
