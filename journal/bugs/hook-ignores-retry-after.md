# The sink ignored a web hook's `Retry-After`

- **Found by:** a test of 0.6 against public bug reports and Apache Kafka 4.0, by a model.
- **How it showed:** It asked every 3 s. A gateway that counts early requests never let it in.
- **Cause:** Only Kafka's quota could make the sink rest.
- **Fix:** It rests for the header's seconds, or until its date, for at most an hour.
- **Tests:** `test_no_request_comes_before_a_hooks_retry_after`.
