# The sinks tried only the first address of a name

- **Found by:** a test of 0.6 against public bug reports and Apache Kafka 4.0, by a model.
- **How it showed:** With one name for all brokers, and the first of them frozen, a new sink never sent a row.
- **Cause:** A frozen broker's kernel still accepts connections, so connecting never went on to the next address.
- **Fix:** The sink greets all of a name's addresses at once, and keeps the first that answers. The sink to a web hook had the same fault, and cannot greet, so it starts each new connection at the next address.
- **Tests:** `a_frozen_first_address_of_a_name_is_passed_over`, `test_a_name_whose_first_address_fails_is_tried_at_the_next`.
