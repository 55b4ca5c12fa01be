# The client's waits: an outage is not an overload

In 0.4 the Rust client shed a start that had queued for 2 s, whatever its timeout. That made 99% of a stampede's refusals. Letting starts simply wait was not enough: they then waited on the node, where their reads went stale, and ran again.
And a transaction's start, commit and settling each had the whole timeout.

## What it does now

- **A window for each volume** (`client/src/starts.rs`). A fixed 24 ended a small stampede's refusals in a prototype, but would cap one client at 400 commits a second on a volume. So it grows with each commit that is saved while starts wait,
  and shrinks when an attempt has waited 250 ms. It counts calls and not transactions, so a slow closure holds no place. A start that asks for a turn passes it, since it reads nothing until then.
- **Overload is a queue that grows while commits are saved**, for five seconds in a row. In an outage nothing is saved, and after one the queue shrinks, so neither refuses anything. The wait alone, as in CoDel, cannot tell them apart.
- **One record for each shard** (`retries.rs`) chooses the node, spaces retries and ends them. The budget of retries, the count of refusals and the session's own record of commits are gone.
  Each call still doubles its own pause, or one bad request would spin while its shard is well.
- **One deadline** (`deadline.rs`).

## Measurements

Three nodes, a stand-in and the generator shared four cores, at `--scale 0.1 --pages 32` with a timeout of 30 s. The bucket was away for 30 s. The old and the new client ran side by side, once.

| | before | after |
|---|---|---|
| The first failed sale, from the outage's start | 4 s | 28 s |
| The generator's cores, late in the outage | 1.0 to 1.5 | 0.2 to 0.3 |
| The longest sale that was saved | 44.1 s | 30.1 s |
| Failed sales | 185,729 | 119,730 |
| Of those, with an unknown outcome | 1,055 | 36,076 |

- **A wrong guess:** that a last second is enough for a commit. A backlog is served from its oldest sale, so commit after commit was cut off by its deadline, which gave the last row. A transaction now begins no run in its last third, up to 8 s. That came after this run, and is not measured.
- **Recovery is not measured.** Other work kept the machine's load between 90 and 160. Under it neither client got back to the offered rate within 8 s. A stampede at `--scale 0.1` was overloaded before its restart, and failed 71,961 sales with the old client and 50,570 with the new.
- **Open:** after an outage each quiet volume sends up to 24 old sales at once, which conflict with each other. A lower floor for the window may help, and may starve hot volumes.
