# Retention dropped fresh history when two clocks jumped together (partly open)

- **Found by:** a reading of the project's own records, by a model. We then showed it in the simulator.
- **How it showed:** The bucket's clock and the node's both went an hour ahead. Commits of 15 s ago were dropped under a retention of a minute.
- **Cause:** [Retention asks two clocks](clocks-drop-history.md), but a node and its S3 server often share a machine, or a time server.
- **Fix:** The node's uptime is a third. If the bucket's clock gains over ten minutes on it, retention goes by the time that it expected, and warns at each look.
- **Why only for a day:** The jump may have mended a clock that was years behind. What is stored afterwards would then never expire, and could not be erased.
- **Open:** A node that first looks after the jump has no earlier reading. One in the bucket would not help, as a jump then looks just like a cluster that was switched off for that long.
- **Tests:** `nor_do_any_when_the_buckets_clock_jumps_ahead_with_the_nodes` and `a_jump_is_believed_only_once_it_has_lasted_for_a_day`.
- **Cost:** After a machine was paused with its clock for over ten minutes, history stays that much longer for a day, and an erasure may wait as long. A restart of the node ends that.
