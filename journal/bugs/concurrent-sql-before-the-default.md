# What concurrent transactions still got wrong before they became the default

**Found** by independent tests of SQL, by models, and one by an older test. No release had any of these. The tests are in `test_sql_locks.py` and `test_sql_reservations.py`.

| what went wrong | cause | fix | test |
|---|---|---|---|
| Two tills were both told "unpaid", after the same statement had shown orders. | A statement that had been harmless shared all its rows. | [Latches](../latches.md). | `test_a_statement_that_has_only_shown_orders_still_locks_one_that_is_paid` |
| `UPDATE mutex SET n = n + 1` excluded nobody. | A blind write locked nothing. | A first statement latches its rows. | `test_a_first_statement_that_updates_a_row_is_a_mutex` |
| A row got the id 3,000,000,001, after a row with a high id had been deleted. | A block of ids started after a row that only its own transaction had. | Such a transaction waits until it is the only one open, and its block starts after the saved rows. | `test_a_high_id_that_is_deleted_again_is_forgotten` |
| A migration that had read under a lock failed open sales. | It could not wait as another writer without losing its locks. | It takes the volume's lock alone. | `test_a_migration_that_has_read_under_a_lock_waits_for_an_open_sale` |
| A change of a price failed a sale, if both logged to one table. | Writes were locked only for the commit. | They are locked with their statement. | `test_a_price_may_change_beside_a_sale_that_logs_to_the_same_table` |
| A script that read, committed and then wrote failed. | Only plain `SELECT`s outside scripts counted as ending a reader. | Anything before the first plain write does. | `test_a_request_may_end_a_reader_and_then_write` |
| An upsert whose key is the time failed when that rolled over. | A time that was not told was taken afresh in the replay. | A time that comes before a statement's first search is pinned. | `test_a_key_that_is_made_from_the_time_is_the_same_in_the_replay` |
| A shop that sent only batches got gaps in its ids, which a test of failing homes caught. | A request that ended with `ROLLBACK` seemed to leave its transaction open, and so made the shop concurrent. | It counts as a batch. | `test_transactions_that_each_come_in_one_request_are_never_concurrent` |
| A report held a writer up. | It began as sales do. | [It has 0.1 s](../patience.md#readers) to write. | `test_such_a_reader_keeps_no_writer_waiting_though_it_goes_on` |
| Deferred sales were slow, and some got `OVERLOADED`. | Tills that had only read showed no writer, so all 40 began as serial ones. Each sale waited 0.2 s for the turn on average, and under 1 ms after the fix. | A transaction that has just begun, and may write, counts as a rival. | `test_tills_that_begin_by_reading_are_concurrent_from_their_start` |
| Python's driver replayed and committed a transaction that an operator had ended. | It got `STREAM_EXPIRED`, as for a lost node. | It gets `TRANSACTION_ENDED`. | `test_the_python_driver_does_not_replay_what_an_operator_has_ended`, in `test_sql_open_transactions.py` |

The independent check of promises then failed under the default, as its model of a shop numbered sales without gaps. It now demands ids that rise, and at most four for a commit. One of its two long runs is serial, and still allows no gap.
