# The Kafka sink had only Zstandard

- **Found by:** a test of 0.6 against public bug reports and Apache Kafka 4.0, by a model.
- **How it showed:** A mock of a broker that refuses that codec ended the sink with a bare error code. On Kafka, a reader with KafkaJS crashed.
- **Cause:** The codec was fixed.
- **Fix:** `--compression` takes `zstd`, `gzip` or `none`, and the refusal names it.
- **Rejected:** Falling back by itself would not help readers, whose failure the sink never sees.
- **Tests:** `test_a_refused_codec_names_the_option_for_another`.
