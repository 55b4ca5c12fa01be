# Without a login, the Kafka sink waited for ever

- **Found by:** a test of 0.6 against public bug reports and Apache Kafka 4.0, by a model.
- **How it showed:** It repeated "unexpected end of file; still trying".
- **Cause:** Kafka demands a login by hanging up at the first request after the greeting, which looks like a broker that restarts.
- **Fix:** After such a hang-up the sink asks the broker for its mechanisms. If it has any, the sink exits, and names them and `--sasl`. Otherwise its warning names the option.
- **Tests:** `test_a_broker_that_demands_a_login_ends_a_sink_without_one`.
