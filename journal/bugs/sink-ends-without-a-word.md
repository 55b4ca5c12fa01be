# A sink ended with exit code 0 when its only volume was deleted

- **Found by:** an independent test of feeds, by a model.
- **How it showed:** A supervisor left it down, and the files stayed empty when the shop was made again.
- **Cause:** It took the end of its feed for an interruption.
- **Fix:** Without `--once` it writes what it has, and fails with the reason, as `replica` does.
- **Test:** `test_a_sink_says_why_it_stops_when_its_only_volume_is_deleted`.
- **Cost:** None.
