# What a driver loses on a volume as on a file (open)

- **Found by:** Independent tests of the clients, by models. Release 0.5 dropped their tests, which are back as expected failures.
- **Why no fix is possible:** In each case the extension is not called, its answer is dropped, or a sound program makes the very same calls.

| what happens | why nothing can prevent it | test |
|---|---|---|
| [A read and a write outside a transaction](python-guard-gaps.md) lose an update. | So does a program whose write does not depend on its read. | `test_a_read_outside_any_check_loses_no_update` |
| [A pipe](import-from-a-pipe-is-torn.md) carries uncommitted rows to `import`. | Those bytes are also a sound database's. | `test_half_a_transaction_is_not_imported_from_a_pipe` |
| With `unsaved=1`, a rollback does not tell that its reads are lost. | SQLite ignores every code from a file during a rollback and a close. The extension's `sqlite3_interrupt` there fails only later statements. | `test_another_driver_hears_of_the_loss_before_it_closes` |
| Connections fail after [an import in another encoding](import-in-another-encoding-stops-connections.md). | SQLite never changes a connection's encoding. | `test_a_connection_goes_on_in_another_encoding` |
| With `autocommit=False`, writes fail after [a failed commit](autocommit-off-ends-with-a-lost-commit.md). | SQLite keeps a transaction only after a code that invites a second commit, which can never succeed. | `test_a_lost_commit_leaves_its_transaction_for_the_driver_to_end` |

Three were run again on a local file, with Python 3.12 and SQLite 3.54.1. Beside a reader, an insert gave its row, no error, and saved nothing. A block that raised kept the row that another thread had committed.
A stock of 10, raised by 100 and lowered by one, became 9.
