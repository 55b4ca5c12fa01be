# Readers dropped rows after a topic gained partitions

- **Found by:** a test of 0.6 against public bug reports and Apache Kafka 4.0, by a model.
- **How it showed:** A shop's 21st row went to another partition than its first 20. A reader that got that one first dropped the 20 as repeats.
- **Cause:** The partition was the name's hash modulo the topic's count, which the sink read anew after each failure.
- **Fix:** The consumer stores the count at the sink's first start, by the call `FixPartitions`. The hash is as before, so a consumer of 0.6 takes the topic's count and no shop moves, unless partitions were added since that sink last connected. The count is a create-once object, `partitions/NAME/REMOVALS`. Every release counts a consumer's removals, so a consumer that is made again gets a new key.
- **The first fix lost rows too,** as an independent test of upgrades found, by a model. It kept the count in a field of the consumer, which a node of 0.6 drops when it saves. The sink offered it again each minute, but one that restarted before that took the grown topic's count.
- **Left:** A removed consumer's object stays, like its record, since a late delete could hit a key that is in use again. A backup by 0.6 lacks the count. If 0.6 removes a damaged consumer, its successor may keep an earlier count.
- **A consumer that was removed under its sink** had no count until the sink started again, and then got the grown topic's. A running sink now offers its count every 5 s, which costs two gets, and stops if another is stored (`test_so_it_does_if_the_consumer_is_removed_under_its_sink`). One that ends within those 5 s still leaves none.
- **Tried with the real 0.6,** once each: after its sink, this one kept all 12 shops in their partitions while the topic grew from 5 to 9. With only its nodes the sink sends nothing, and waits.
- **Rejected:** Stopping when the count changes forgets it at a restart. An option would be wrong by default. Kafka's own store for groups' offsets needs more rights, and expires. Reading the topic to find each shop needs the right to read, and records that have not expired.
- **Tests:** `test_a_shop_keeps_its_partition_when_the_topic_gains_more`, `test_a_topic_with_fewer_partitions_than_before_gets_no_row`, `test_the_count_of_partitions_outlasts_a_node_of_0_6_and_a_recovery_but_no_removal`.
