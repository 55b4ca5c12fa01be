# One damaged consumer hid the lag of all, and no alert fired

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** After one byte of a consumer's object was changed, the metrics had no series for any consumer.
- **Cause:** The census of consumers stopped at the first that it could not read, and the metrics dropped any error of the measurement.
- **Fix:** The census goes on past a damaged consumer, and gives its error beside the others. Retention, `verify` and a list of all consumers still fail on that error. The lag does not. For this and every other failure of the measurement, such as one that takes too long, `fencepost_consumer_lag_unknown` is 1, and has an alert.
- **Test:** `test_a_damaged_consumer_hides_no_others_lag`.
- **Cost:** A damaged object is read twice in each census.
