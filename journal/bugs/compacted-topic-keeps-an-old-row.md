# A compacted topic kept a replaced sink's old row for good

- **Found by:** a test of 0.6 against public bug reports and Apache Kafka 4.0, by a model.
- **How it showed:** A sink's request was held up, and arrived after its successor had sent a newer price. After compaction a reader had the old price, or by the manual's rule no such item.
- **Cause:** Readers drop late repeats by their LSNs, which needs the newer row to be there still. Compaction keeps only the last record of a key.
- **Fix:** The sink asks for `cleanup.policy` at its start, and before rows whenever the answer is a second old. It exits if the topic is compacted, or if its user may not ask. A broker without `DescribeConfigs` cannot be checked.
- **Rejected:** Kafka's transactions would fence the late request, but need a coordinator, more rights, and readers with `read_committed`. Going on with a warning when the right is missing would leave the loss to exactly the clusters that have access lists.
- **Tests:** `test_a_compacted_topic_is_refused`, and the two after it.
