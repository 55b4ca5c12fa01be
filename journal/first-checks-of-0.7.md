# Two independent checks of the first fixes of 0.7

Two models that had written none of the code each had an hour, the manual and the real programs. Each kept a record of what its clients sent and got, and showed that its checker could fail: on 0.6's known losses, or on a planted one.
They tested while fixes were still landing, so most results are of a commit shortly before the last.

## What they found

| find | in 0.6 too? | now |
|---|---|---|
| [The shell's rule for rebuilds left a table empty, and missed an undone `DROP`](bugs/rebuild-rule-empties-a-table.md) | Only the second | Fixed |
| Going back to 0.6 forgot a Kafka sink's count of partitions | It has no count | Fixed: the count is an object of its own |
| [After `commit()` in a block, each statement was saved alone](bugs/block-goes-on-without-a-transaction.md) | Yes | Fixed |
| Another thread's write was lost when `transact` ran again | No | Refused |
| [The rule for `RETURNING` refused other writes](bugs/returning-rule-refuses-other-writes.md) | No | Fixed |
| Turso's `compat` driver swaps values whose names are numbers | Yes | `$1` is refused. `?1` is a known issue. |
| With `returning=1`, Node's `.get()` gave receipts for 12 lost sales of 644 under kills | No: it threw | Fixed: [the option is gone](extension-rules.md#a-lone-write-with-returning-is-refused). |
| `erase` refuses sound indexes whose triggers stamp a time or choose ids | No | [Fixed](bugs/erase-without-vacuum.md) |
| `erase` cannot tell that `VACUUM` was skipped | Yes | [Fixed](bugs/erase-without-vacuum.md), unless another ran within the hour |
| [Late feeds starve on a machine that stays full](spare-cores.md#what-is-left) | Less so | That design is taken out |

## What held

| area | record |
|---|---|
| Six drivers for SQL over HTTP, before and after the stream's state machine | 3,726 sales in each run, none wrong; 56 failed streams, with restarts and a node of 0.6 |
| From 0.6, back, and `upgrade --finish` under faults | 4 runs and 24,133 confirmed sales, none lost; the longest gap was 0.7 s |
| `erase` beside paused, crashed, cloned and cut-off nodes | No node or object gave the name after a success |
| Full-text indexes and R-trees | None of 174 shops passed with the name kept |
| Python's blocks and `transact`, plain `sqlite3`, apsw, Django, SQLAlchemy and Node, some of 0.6 | 6,917 writes through 29 faults, none lost, halved or doubled |
| `migrate` | 36 odd folders |
| The client's bounded queue | A million calls in an overload, a restart and an outage |

## Not tried

Apache Kafka itself, MinIO, tokens and TLS, large shops, machines whose clock stops, log buckets, and concurrent transactions under contention.
