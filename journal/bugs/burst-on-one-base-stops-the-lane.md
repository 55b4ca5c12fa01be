# A burst of commits on one base stopped the lane

- **Found by:** an independent test of bounds, by a model.
- **How it showed:** One client sent 60,000 commits that do not conflict. Another shop's sales took 8 s, and some failed.
- **Cause:** Each is held against all commits since its base, on the lane's loop. The queue of commits behind a turn had no bound either, and is sorted at each change.
- **Fix:** Scans of over 256 commits have a budget in each tick, for the volume and for the lane. At most 2,048 commits wait for a volume's turns. The rest get `overloaded`.
- **Test:** `a_burst_on_one_base_gets_only_so_much_of_each_tick`, `only_so_many_commits_wait_for_a_turn`. The other shop's longest sale is now 0.5 s.
- **Not chosen:** An index of recent commits' pages. It would cost every commit, and the work is quadratic again once the base has been compacted.
- **Cost:** Such a burst is slow. Sent once with no retries, 3,704 of the 60,000 were saved.
- **Later:** A volume with many long scans [gets an index after all](../busy-volumes-and-starved-nodes.md), for one tick at a time.
