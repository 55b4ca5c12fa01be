# Sinks as workers, hung workers, and skips

## A worker that lives but does not work

Heartbeats come from a task or a thread. A worker whose handler hung therefore kept its share for ever: of 16 volumes, a healthy second worker got none.
The options were reasoned, and only the last was built.

| option | verdict |
|---|---|
| Send heartbeats only from `next` | Any commit that takes over the lease's 10 s would lose the share, and cursors would not be saved meanwhile. |
| The node takes a share whose cursors do not move | A volume that waits for an operator, or a worker that marks commits rarely, looks the same. |
| **The client gives up its share after 30 s without `next` or `ack`** | Built. It needs nothing new on the wire, as such a worker sends the heartbeat that leaves. |

A commit that always takes over 30 s does not go round for ever, because the slow worker's `ack` is saved although it has no share.

A worker that got SIGTERM while it joined held volumes for 10 s. The command listened for signals only after it had joined. `leave` also cut a heartbeat short,
which could arrive after the last one and take a share again. Now one task sends all heartbeats in order, the first and the last included. With signals
at ages of 0.1 to 4 s, the longest delay of a commit was 3.3 s on a shared machine.

## Several sinks on one target

A lease cannot keep a row in one file, since a frozen worker wakes with rows and does not know that it has lost them. So the target decides.

| option | verdict |
|---|---|
| A checkpoint for each shard | No contention, but a step cannot be atomic across shards, so each table gets 64 files a step. Column types would need a shared object anyway. |
| A checkpoint for each worker | A change of hands must fence one object and write another. |
| **One checkpoint. A step names where it began in each volume, and is committed only if that still holds** | Built. A lone sink, a worker and an operator's skip are the same code, and old targets need no conversion. |

The price is one contended object, and that a step which loses is read again from the feed. The test adds a worker under another consumer's name, which takes all volumes for its own.
It fights the others for every commit, and each row must still be there once.

A folder has no compare-and-swap. A lock around the rename would let one frozen worker stop all. Numbered checkpoints made by `link` would need their old numbers kept for ever, or a
frozen worker could make one again. The bids in `folder.rs` need neither: a run that finds another's bid deletes it, which makes that run's rename fail.

Two workers can meet a new column at once and guess different types. A file therefore records the columns that were known before it, and is refused if the checkpoint has changed them to anything but its own.

A dead worker's pending files cannot simply be deleted, as it may only be frozen, and would then commit a list of files that are gone. It is first taken off the checkpoint's list of runs.

## One volume's trouble or bulk

The old sink wrote no checkpoint while any commit had come in part. With volumes side by side, some commit may always be in part. Those rows are now kept apart for each volume, and join a step when they are whole.

A new sink whose history has expired could start all volumes from snapshots. That would drop the history of young shops because an old one has lost its own. So it takes a snapshot only of a volume that is reported as expired at cursor 0.
A cursor past 0 that has expired waits for an operator, as the files then hold rows that a snapshot would repeat.

A worker saves a cursor at 0 for each new volume, and got `expired` for that, which ended its heartbeats. So one old volume stopped it. Heartbeats no longer get that error.

## Skips

A skip must name the LSN just after the cursor. "Skip whatever is next" would skip a good commit when it is run twice. The gap is in the same write as the cursor, so neither exists without the other.

## Lag in seconds

The time of the commit at the cursor would be free to keep, but it is wrong for a quiet shop: one sale after a night's rest would show as hours. The right time is that of the next commit, which takes a look into history.
That could be 14,000 looks for each measurement, just when a consumer needs the node to catch up. So they are limited, and the other cursors show the age of the head, which is never too much.

## Ten minutes behind on 1,000 shops

The shops were small: 4,000 items and 8,000 lines each. A sale changed 11 rows. Two nodes of three threads, with caches of 1 GiB that had not been restarted, ran on the stand-in at 20-80 ms.
The sink wrote to a folder, beside 1,000 sales a second over HTTP. It counted as level when every shop's cursor was at a head of 10 s before. After each run, the files had as many sales as the cursors had commits, and none twice.
All times are from a shared machine of 32 cores, whose load average is given.

| sinks | sales behind | level after | sinks' CPU | nodes' CPU, with the sales | load |
|---|---|---|---|---|---|
| 1 | 600,000 | 73 s | 24 s | 140 s | 79 |
| 1 | 590,664 | 63 s | 27 s | 142 s | 87 |
| 2 workers | 673,267 | 129 s | 33 s | 198 s | 123 |

The nodes use five times the sink's CPU, so on a full machine a second worker has nothing to gain. Whether workers help on separate machines was not measured, nor were large shops or cold nodes.

In the sink, `memcmp` and `Record::get` took 29% of the samples. Each commit brings its own copy of the columns' names, and the encoder goes over 64 MiB of rows once for each column. Rows now share one copy from their arrival.
In four alternating runs of 115,000 to 153,000 commits, a commit cost the sink 52 and 48 µs before, and 48 and 39 µs after. CPU time was read in whole seconds, so that gain is rough.

A lone sink with `--consumer` also waited for a save after each 64 MiB, and a save can take a second. It now saves once for each `--every`. That was found by reading, and not timed.

## What a failure leaves behind

What a killed worker leaves in `.pending` is deleted by a worker that starts over an hour later, or by the next sink that is no worker.

If the snapshot of an added table cannot be read in one volume, the sink warns, writes none of that volume's rows of the table, and tries again at its next start.
