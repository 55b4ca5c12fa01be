# A weak hub kept its lane while the other lanes' round trips were late

- **Found by:** a model, in the work on [the run on 400 nodes](../fleet-of-0.8.md).
- **How it showed:** In a test of the planner, one of 20 lanes refused most of its commits, beside idle hubs. It left its hub within four looks, but not if half of the other lanes' round trips were late.
- **Cause:** A hub whose lane refuses, though most others accept more, counted as slow for all of the time. It then still had to be three times as slow as the usual hub. Once the usual share was a third, no hub could be.
- **Fix:** Such a hub stands out whatever the others' share. The test for it already compares it with the other lanes.
- **Test:** `so_it_does_while_half_of_the_other_lanes_round_trips_are_late`.
