# A hub waited for a dead sequencer to read 400 rings

- **Found by:** the simulator, when another change moved its random numbers.
- **How it showed:** With all heirs lost and the edges cut off from each other, one lane had no sequencer after 30 s.
- **Cause:** A hub that won an entry of the inbox gave the sequencer 0.1 s for each entry before it. One that never won an entry gave up after 8 s.
- **Fix:** That shorter look goes on after the hub has won. A sequencer that works through its inbox shows so in its manifest.
- **Test:** `a_crowd_that_reaches_no_watcher_hears_of_the_successor_from_another_lane`, which failed before with that tree's numbers.
- **Cost:** None.
