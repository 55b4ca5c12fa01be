# Readers dropped rows after a topic gained partitions

- **Found by:** a test of 0.6 against public bug reports and Apache Kafka 4.0, by a model.
- **How it showed:** A shop's 21st row went to another partition than its first 20. A reader that got that one first dropped the 20 as repeats.
- **Cause:** The partition was the name's hash modulo the topic's count, which the sink read anew after each failure.
- **Fix:** The consumer stores the count at the sink's first start, by the call `FixPartitions`. The hash is as before, so a consumer of 0.6 takes the topic's count and no shop moves, unless partitions were added since that sink last connected. The count is an added field, which a node of 0.6 drops when it saves, so a running sink offers it again each minute.
- **Tried with the real 0.6,** once each: after its sink, this one kept all 12 shops in their partitions while the topic grew from 5 to 9. Its node reads a consumer that has the count. With only such nodes the sink sends nothing, and waits.
- **Rejected:** Stopping when the count changes forgets it at a restart. An option would be wrong by default. Kafka's own store for groups' offsets needs more rights, and expires. Reading the topic to find each shop needs the right to read, and records that have not expired.
- **Tests:** `test_a_shop_keeps_its_partition_when_the_topic_gains_more`, `test_a_topic_with_fewer_partitions_than_before_gets_no_row`.
