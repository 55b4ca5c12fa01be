# A sink to Kafka and web hooks

The feed reached only programs in Rust and Python, and Parquet files. A chain's other systems take Kafka in Debezium's envelope, or a web hook. [The manual](../docs/kafka.md) has the result.

## The client

| option | verdict |
|---|---|
| `rdkafka` | The most used, and has an idempotent producer. But it compiles librdkafka, and its TLS needs OpenSSL's headers or a build of OpenSSL. `cargo install` needs neither today. |
| **`rskafka`** | All in Rust, with the `rustls` and Zstandard that we have, and SASL. It turns on `ring` as a second provider, which is harmless as long as every use of `rustls` names its own. |

Neither was timed against the other. An idempotent producer would not end repeats, as a killed sink starts from its saved cursors anyway.

`rskafka` sends one request for each partition, and a broker answers a connection's requests in turn. So hundreds of partitions on one broker should make a batch slow. More workers are the remedy; that is not measured.

## One batch at a time

The sink takes all that has arrived, sends it, waits for every confirmation, and only then moves the cursors. It shares its feed and its saves with `follow --exec`. A batch grows with the target's delay, so no window of requests in flight is needed, and order needs no sequence numbers.
The price is that one partition without a leader holds up all others.

The first version moved no cursor after a batch had failed. A row that was too large then left the cursor before the commits ahead of it, and `skip` takes only the very next one. Now each volume moves as far as its rows were confirmed.

A record's key is the row's, as in Debezium, but its partition follows the volume alone. Debezium marks a transaction's end in a second topic. Here the last row says so, and for that the sink holds back one row of a commit that comes in parts.

## Tests

The broker is librdkafka's mock cluster, read by librdkafka's consumer. A proxy adds TLS, SASL `PLAIN`, outages and a limit on requests. **No Apache Kafka has been tried, nor SCRAM.** The mock keeps its log in memory, so it is frozen or cut off, and never killed.

## Measured

Three nodes, the stand-in at 20-80 ms, one sink, and a mock of three brokers with four partitions. The load is `bench --scenario stores --sql-over-http` on shops of about 1 MiB, with 14 rows a sale.
In each run the sink was killed, the brokers were frozen for 2 s, and the sink's node was killed. A consumer checked that every LSN and every row came, in order. Delays run from a commit's time, which is before its put, to its last row at that consumer.

| shops | cores | rows; repeats; gaps | delay between faults |
|---|---|---|---|
| 400, at 1,600 sales a second | 8 | 1,464,851; 2,504; 0 | p50 127-134 ms, p99 183-192. The sink used 0.1 cores. |
| 1,500 | 8 | 5,801,137; 102,104; 0 | Tens of seconds. The nodes were overloaded, and one consumer in Python could not keep up. |
KROW

Sales took 67 ms at the median, so the way through Kafka adds about 60. Probably 40 of those are a delayed acknowledgement, as `rskafka` leaves Nagle's algorithm on and has no option for it.
