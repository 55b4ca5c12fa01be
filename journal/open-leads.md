# Leads without a test

Each was seen once, or only by reading, by a model. None is shown to be fixed. Bugs that have a test are in the [README](../README.md#known-issues).

## Possible losses and wrong answers

- One SQL request with `BEGIN IMMEDIATE; COMMIT; BEGIN; SELECT` still makes a missing volume. By reading.
- A refused request ends its transaction by a recall, which holds only for one sequencer. By reading, that has the gap of [the resent `COMMIT`](../README.md#known-issues).
- A shard that a sweep has condemned may be served again after the next takeover. By reading, it takes a manifest that is put back under running nodes.
- A bucket that ignores a condition only between two probes can lose commits.
- A guest whose clocks stop in a pause can give an old head for 300 ms.
- In a write transaction on a volume that may be empty, `journal_mode` stayed unchanged in 6 of 1,775 random runs, and a backup failed with an error in 3.
- A pending `defer_foreign_keys` was lost in 2 of 492 random sequences over HTTP. They ended with an error, and saved nothing.
- On a shared `fencepost.connect`, one thread's `commit()` saves half of another thread's open block. Seen once, and not compared with a local file.
- `fencepost consumers` shows no lag for a cursor that is past the head.
- drizzle-kit sends `ALTER COLUMN`, gets a syntax error and exits with 0. Python's `libsql` sends integers past 32 bits as doubles.

## Possible stalls

- Seen on separate machines, and not reproduced on one: SQL on hubs of two cores that did not recover, a collapse at twice the peak on 400 nodes, one stall at the peak, and one listing without an answer.
- Django's `.iterator()` with `save()` got "database is locked" beside another writer. It was not compared with 0.3.
- Nodes of two peer protocols take lanes from each other.
- One damaged shard fails every listing, and so all of `migrate --prefix`. A damaged block among a shop's last 2,400 commits may fail its sales with ids.
- A plain commit may be refused again and again behind a queue for turns that is over 6 s long.
- A link or a proxy between nodes that holds bytes back for over 3 s may be taken for dead.
- Python's deadline of 12 s may never let a commit of 30 MB through a slow link.
- With a node killed every 2 s, short turns and a cache of 2 MiB, throughput once fell from 120 to 3 operations a second.
- A node counts no memory for an idle connection. Only its limit on open files bounds their number.
- With a retention of 1 s, a debug build takes about a minute longer than a release build to drop history.

## Tests

- Four of the simulator's load tests are ignored because they miss on some seeds, and `steady_with_starved_hubs` depends on its schedule.
- The planted faults have only been checked to apply.
