# `--report-time` failed a request that also wrote

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** A request sorted 120 MB and then wrote, by a pragma or late in a long script. It got `SQLITE_INTERRUPT` in under 5 s. Without the option it was saved.
- **Cause:** Its text did not show the write, so it became a report once it needed much memory. A report that met a write was called too slow.
- **Fix:** It runs again as a writer, within the usual limits.
- **Test:** `test_a_large_request_that_turns_out_to_write_is_saved`.
- **Cost:** Its query runs three times.
