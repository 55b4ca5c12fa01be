# Losses and wrong answers that stay, after another look

We went through the first three sections of the [known issues](../docs/known-issues.md) again. These stay open. All was worked out by reading: nothing here was built.
[The drivers' traps](traps-that-stay.md) and [the gaps in erasing](limits-of-erasing-and-access.md) have their own pages.

## No fix is possible

In each case two runs look the same to Fencepost, and need opposite answers. We checked each argument, and found no way round it.

| bug | the two runs |
|---|---|
| [A live database from a pipe](bugs/import-from-a-pipe-is-torn.md) | Half a transaction that changed values in place, and a whole one that changed just those rows. |
| [Half a sale after a broken connection](bugs/serverless-driver-saves-half-a-sale.md) | The rest of a sale whose driver has dropped its baton, and a lone write. |
| [The newest slots are deleted](bugs/newest-slots-removed.md), and all nodes lose their disks | A put that landed and was deleted, and one that never landed. |
| [The bucket ignores one condition](bugs/store-breaks-its-rules-unnoticed.md) | A put that replaced an acknowledged slot, and one that found its key free. Only another kind of log would cure it. |
| [A way back with all dates](bugs/way-back-with-dates-is-unnoticed.md), and no disk | That, and a restart at the time of the copy. |
| [A sink's file is moved away](bugs/sink-writes-a-moved-file-again.md) | The bucket before the copy, and after the copy and the move. |
| `revert` after one commit has given a key to another row | That commit, and an `UPDATE` of the row's other columns. Both write the same row. To doubt every such update would leave the price of each item that has sold since. |
| [An old sale passes for an import](bugs/old-sale-passes-for-an-import.md) | Those releases stored nothing else of either. |
| [A fork of 0.5 is called saved](bugs/fork-of-another-time-is-called-saved.md) | That release did not store how the fork named its state. |
| A word among numbers is null in Parquet | Not two runs, but a column has one type. As text, it could not be summed. |

## A fix is possible, and was not built

| bug | what it would take | why not |
|---|---|---|
| [Two sinks under one name](bugs/two-sinks-share-a-consumer.md) | A consumer that knows its target, and an option to move it. | It is a feature, and stops each sink whose URL changes. |
| A broker cannot say that a topic is compacted | Refusing that broker. | Its users would have no way to send rows at all, without a new option. |
| [A backup's source is a disk snapshot with its name](bugs/backup-mixes-two-histories.md) | Recording the endpoint. | One server has many, so sound backups would stop. A snapshot at the old endpoint would still pass. |
| [Two machines are paused with their clocks](second-clock.md) | A read of the bucket before each read of the latest state. | That is the round trip which the lease saves. A clock from another zone only makes it rarer. |
| [Nodes differ while the time zone changes](bugs/localtime-of-the-machine.md) | A state of the setting in which nodes refuse local times. | Every sale that uses one would fail for the lease's length, and for good if the command died. Nodes of 0.7 would not know that state. |
| [An index that 0.6 filled by `exp` or `sin`](portable-mathematics.md) | A rebuild of each such index in each shop, at the upgrade. | No search uses such an index, and what is left fails aloud. |
| [An object of 0.5 is overwritten with another](bugs/replaced-object-is-served.md) | Rewriting all history of those releases with labels. | It is a new job over the whole bucket, against a fault that `verify` finds. |
| [A commit of 0.1 with no writes is called a conflict](old-bases.md) | A scan without a bound. | Any client could then have a node read a volume's whole history. |
| The backup keeps a consumer that was deleted by hand | Reporting each object that has gone. | A source that was recovered from an older generation lacks some rightly, and its backup would fail for good. |
| `ROLLBACK TO` keeps the note of an attached volume | A write to the main database's watcher of savepoints. | That takes the main database's write lock, which may be another shop's. |
| [A total goes back although `revert` leaves its row](bugs/revert-reports-more-than-it-did.md) | Leaving the total too. | That is right only if all of its rows are left. With some left, either value is wrong. |
| Python's `transact` runs again behind a proxy that refuses `/replay` | Raising instead. | Behind such a proxy each restart of a node would fail a sale. The second run is a whole transaction on the volume as it then is. |
| An operator's end is lost with the first answer | A mark under the transaction's id, which the driver keeps. | A reader has no id. And the program has seen nothing of the first try, so the second is as if it had begun later. |
| A salvage of a supposed copy runs beside a paused node | Demanding `--gone` for each node that is listed. | A true copy lists the original's running nodes. Operators would learn to name running nodes as gone. |
| [SQL's times go back](bugs/times-go-back-with-the-primary.md) | Keeping SQL's clock at or behind the sequencer's. | One slow sequencer would then date the sales of all its shops, and a primary knows that clock only to within a commit's time. |
| `ROLLBACK TO` and an attached volume's note, by another way | A watcher in the temporary database, which locks no shop. | The program would find that table in its schema. And a change of that schema makes SQLite expire all of the connection's statements. |

One run with nodes of 0.5 [lost a fork's parent](open-leads.md). We did not repeat it.

Each row on losses and wrong answers has a test that is expected to fail, but for a far node's lock after a takeover. We tried four faults in the simulator, and none let a rival in early. We guess that this is because all its links have one latency, so that no successor is near.
