# Thin hubs lost their added lanes, and filled again (partly open)

- **Found by:** a reading of [loosened tests](../loosened-tests.md), by a model. Release 0.5 has it.
- **How it showed:** Without `--hub-bandwidth`, lanes that refused commits got more lanes. Ten minutes later those were dropped, and the refusals came back.
- **Cause:** Once no lane was full, only the aims counted, and those are for links of 1 Gbit/s.
- **Fix:** The planner remembers how many lanes such a load was given, and drops them only in proportion as the load falls. It forgets that once they are gone, and never adds a lane for it.
- **Test:** `weak_hubs_keep_their_relief_although_the_bandwidth_is_not_set`.
- **Cost:** Lanes that were added in a long fault, and their puts, also stay until the load falls or another node plans. That node starts afresh, and so may drop them once more.

## Links that are full only at times (open)

Lanes that ration now and then, and refuse nothing, get no more. `links_that_are_full_only_at_times_get_relief_too` is expected to fail.

The attempt was to triple the lanes once they had begun to ration three times in 30 looks. With the planner's usual patience that changed no run, and did not pass the test.
Acting at once passed all the planner's tests, but a move on a full link fails sales, and a fault looks the same. So it was not kept.
These are simulated runs, with the sales that failed and the p99 of hot volumes.

| run | as it is | tripled at once |
|---|---|---|
| `steady --warmup 45 --hub-mb-s 8`, seed 1 | 1; 5.6 s, on one lane | 283; 0.6 s, on four |
| The same with 10, 12 and 14 MB/s | 0; 0.9-1.5 s, on one lane | The same |
| `capped-hubs --warmup 9 --min-lanes 2`, seeds 1 and 2 | 0 and 0; 2.1 and 3.0 s in the fault | 0 and 18; 4.6 and 4.3 s, and six lanes stay |
