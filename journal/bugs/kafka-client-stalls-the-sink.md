# Five things that brokers do stalled or ended the sink to Kafka

- **Found by:** an independent test of the connectors, by a model, an independent test that tried other projects' public bug reports, by a model, and the project's own notes.
- **How it showed:** Under a quota, the topic got the same rows 15 times and no others. With 128 partitions and a limit of 100 connections it got none. TLS to an IPv6 address, and a wrong SCRAM password on tansu, were tried for ever. A broker that listed no topic while it started ended the sink.
- **Cause:** `rskafka` sends a confirmed request again if the answer asks for a pause, opens a connection for each partition, cuts a host at its first colon, and gives a failed login no type. The last was ours: a missing topic was final at every reconnection.
- **Fix:** The sink makes its five kinds of request itself, encoded by `kafka-protocol` and logged in by `rsasl`. It has one connection and one request for each leader, waits out a quota, and waits for a topic that it has once seen. Any failed step of a login is final, and so are more of Kafka's lasting errors.
- **Not built:** `rdkafka` would cure all five, but `cargo install` would then need `make`, and OpenSSL's headers or Perl to build it. Within `rskafka`, the caller never sees the confirmation under a quota, and cannot share a connection.
- **Test:** `tests/streams/test_kafka.py`, which also gives SCRAM its first test. librdkafka's mock and consumer still read the records in the other tests. The wrong password is answered as tansu's source does it: with code 0, and SCRAM's own error. Neither tansu nor Apache Kafka was run.
- **Cost:** About 250 lines more. `ring` leaves the build, and requests no longer wait for Nagle's algorithm. Throughput was not measured again.
