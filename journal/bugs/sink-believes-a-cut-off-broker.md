# The Kafka sink believed a broker that was cut off

- **Found by:** a test of 0.6 against public bug reports and Apache Kafka 4.0, by a model.
- **How it showed:** A broker without its controller went on naming itself as the leader. The sink sent to it until the cut ended.
- **Cause:** The sink took the first answer, in a version of `Metadata` without leader epochs.
- **Fix:** It asks the URL's brokers and all that they list, and takes each partition's highest epoch. After the first answer the others get 2 s. An answer with another cluster's id does not count, since epochs of two clusters cannot be compared.
- **Tests:** `test_the_highest_epoch_in_the_cluster_names_the_leader`.
