# A hand-over to a slow reader never ended

- **Found by:** an independent test of the locks across a failover, by a model.
- **How it showed:** The successor took over 2 s to read the log, and slow tills kept coming. The lane's SQL stalled for 3 to 6 s in every 9, without end. The bug was never released.
- **Cause:** The successor gave up during the wait for holders. It then had only 2 s to read again, and its late answer began the same round.
- **Fix:** While it waits for holders, the sequencer repeats its offer to a successor that took 1 s or more to read. That one then goes on following the log, and need not read it again.
- **Test:** `a_successor_that_is_slow_to_read_gets_the_lane_while_slow_holders_keep_coming`.
- **Cost:** The wait for holders and the slow takeover add up: with a link of 0.7 s to the bucket, SQL stalled once for 10 s, and two sales failed. If the sequencer dies meanwhile, that successor waits up to 3 s for its fence. A successor of release 0.7 does not prolong its wait, so a slow one can still go round until it is upgraded.
