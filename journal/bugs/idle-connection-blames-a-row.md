# After an idle connection, the Kafka sink advised skipping a sound row

- **Found by:** a test of 0.6 against public bug reports and Apache Kafka 4.0, by a model.
- **How it showed:** Kafka closed a connection after 10 idle minutes. The sink said that the next row, of 5 kB, might be too large, and advised `fencepost skip`.
- **Cause:** Any hang-up after a request counted as a sign of its size.
- **Fix:** A request that fails on a kept connection goes again on a new one, and only that failure counts.
- **Tests:** `test_a_connection_that_was_closed_while_idle_blames_no_row`.
