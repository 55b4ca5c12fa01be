# Lanes stayed on starved hubs when most lanes were on those

- **Found by:** `steady_with_starved_hubs`, on a schedule that an unrelated task had changed. It passed by its seed.
- **How it showed:** On 1 seed of 34, three of four lanes began on the three starved hubs. None left, and the p99 was 346 ms against 150.
- **Cause:** A hub was compared with the median of the other hubs that have lanes. That was a starved one too.
- **Fix:** It is compared with the quickest third of those. The median of all hubs still counts as before.
- **Tests:** `lanes_leave_starved_hubs_although_most_lanes_are_on_those`, which failed before. `steady_with_starved_hubs` now holds on 50 seeds of 50.
- **Cost:** With very uneven lanes a hub may be shunned sooner. At most a third of the hubs are, as before. Not measured.
