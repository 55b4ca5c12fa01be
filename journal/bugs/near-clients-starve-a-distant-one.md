# Near tills starved distant ones

- **Found by:** an independent test of [passing](../passing-slow-clients.md), by a model, before its release.
- **How it showed:** Twelve near tills and two distant ones inserted uneven baskets line by line. Each distant sale waited 8.5 s at its first insert, and got `UNAVAILABLE`.
- **Cause:** Such baskets have no forecast, so one gets its ids only once all ahead of it have committed. A slow one that waited for that had no block yet. So near ones needed no gap to pass it, and nothing bounded their number.
- **Fix:** Nobody passes one that waits for ids in any of its own tables.
- **Test:** `near_clients_starve_no_distant_one_that_waits_for_its_ids`.
