# Measuring lag kept every consumer's cursors

- **Found by:** an independent test of bounds, by a model.
- **How it showed:** With 1,100 idle consumers of 14,000 shops, one `GET /metrics` took a node of 1 GiB to 1,311 MiB.
- **Cause:** The census kept each consumer as a map, at up to 100 bytes a cursor, so as to read only those that have changed. Retention had a second such census.
- **Fix:** It keeps LSNs in one to three bytes, and one list of names for all consumers of the same volumes. It also has a limit. Lag and retention read the consumers beyond that in batches, each time.
- **Tests:** `test_measuring_lag_keeps_no_copy_of_every_cursor`, `measuring_the_lag_of_many_consumers` in `fencepost`'s `heap` tests, and `retention_sees_the_consumers_for_which_a_census_has_no_room` in `consumers`.
- **Cost:** A measurement unpacks each consumer three times. The list of all consumers gets `too_large` if they do not fit, which on a node of 1 GiB takes 5 to 30 million cursors.
