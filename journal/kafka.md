# A sink to Kafka and web hooks

The feed reached only programs in Rust and Python, and Parquet files. A chain's other systems take Kafka in Debezium's envelope, or a web hook. [The manual](../docs/kafka.md) has the result.

## The client

| option | verdict |
|---|---|
| `rdkafka` | The most used, and has an idempotent producer. But it compiles librdkafka, and its TLS needs OpenSSL's headers or a build of OpenSSL. `cargo install` needs neither today. |
| **`rskafka`** | All in Rust, with the `rustls` and Zstandard that we have, and SASL. It turns on `ring` as a second provider, which is harmless as long as every use of `rustls` names its own. |

Neither was timed against the other. An idempotent producer would not end repeats, as a killed sink starts from its saved cursors anyway.

`rskafka` takes a connection and a request for each partition. A topic of hundreds was not measured. Release 0.6 [replaced it](bugs/kafka-client-stalls-the-sink.md).

## One batch at a time

The sink takes all that has arrived, sends it, waits for every confirmation, and only then moves the cursors. It shares its feed and its saves with `follow --exec`. A batch grows with the target's delay, so no window of requests in flight is needed, and order needs no sequence numbers.
The price is that one partition without a leader holds up all others.

The first version moved no cursor after a batch had failed. A row that was too large then left the cursor before the commits ahead of it, and `skip` takes only the very next one. Now each volume moves as far as its rows were confirmed.

A record's key is the row's, as in Debezium, but its partition follows the volume alone. Debezium marks a transaction's end in a second topic. Here the last row says so, and for that the sink holds back one row of a commit that comes in parts.

## Tests

The broker is librdkafka's mock cluster, read by librdkafka's consumer. A proxy adds TLS, SASL `PLAIN`, outages and a limit on requests. **No Apache Kafka has been tried.** The mock keeps its log in memory, so it is frozen or cut off, and never killed.
Outside the tests, tansu 0.6 was killed three times under a light load, and 28,422 rows came without a gap. Both kinds of SCRAM logged in to it, but a wrong password was retried like an outage.

## Measured

The stand-in at 20-80 ms, one sink, and a mock of three brokers with four partitions. The load is `bench --scenario stores --sql-over-http` on shops of about 1 MiB, with 14 rows a sale.
In each run the sink was killed, the brokers were frozen for 2 s, and the sink's node was killed. A consumer checked that every LSN and every row came, in order. Delays run from a commit's time, which is before its put, to its last row at that consumer.

| shops; sales a second | nodes; cores | loopback's MTU | rows; repeats; gaps | delay between faults |
|---|---|---|---|---|
| 400; 1,600 | 3; 8 | 65,536 | 1,464,851; 2,504; 0 | p99 183-192 ms |
| 1,500; 6,300 | 3; 8 | 65,536 | 5,801,137; 102,104; 0 | Over a minute. The nodes were overloaded too. |
| 1,500; 6,300 | 3; 16 | 65,536 | 5,852,173; 62,941; 0 | Over a minute, with healthy nodes |
| 1,500; 6,300 | 3; 16 | 1,500 | 5,759,012; 75,750; 0 | p99 223-865 ms. The nodes never recovered from a warm-up of only 8 s. |
| 1,500; 6,300 | 6; 16 | 1,500 | 6,734,632; 77,791; 0 | **p50 77 ms, p99 119-129**, on 0.4 cores. Up to 7.9 s after the node's kill. |

**A wrong guess** was that one consumer in Python could not keep up, but four did no better. `strace` showed 40 ms for each request. `rskafka` writes a request's length and its body apart, leaves Nagle's algorithm on, and has no option for it.
So a body of under two packets waits for a delayed acknowledgement. On loopback that is nearly every request, and with packets of 1,500 bytes none, since up to 8 KiB go in one write.
