# A choked link passed for a lost store

- **Found by:** the simulator's `a_sequencer_whose_link_is_full_keeps_its_lane`, when a change elsewhere shifted its random draws.
- **How it showed:** a sequencer whose link let packets through only every 900 ms gave its lane up as stalled. No answer was wrong.
- **Cause:** a stall is excused while receipts show a queue. With no receipts at all, the last good delay stands for a second, and the excuse lapsed.
- **Fix:** a stall counts only while the standby is heard. A sequencer that is really cut off is deposed by its watchers anyway.
- **Cost:** one that loses the store and its standby together leaves up to 1.5 s later, which is when the standby stops being one.
