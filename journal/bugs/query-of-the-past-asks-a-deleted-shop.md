# `sql --prefix --time` asked a shop that was deleted at that time

**Found by** independent tests of SQL and of history, by models.

**How it showed.** A shop was deleted and later made again. A query of the time between failed there with "no such table", or printed a row for it.

**Cause.** Only volumes that are deleted now were checked for whether they existed then.

**Fix.** Every volume's state at that time is looked up first, and the query goes to that LSN.

**Cost.** One more small request for each volume, with `--time`.

**Test.** `test_a_query_of_the_past_leaves_out_a_shop_that_was_deleted_then` in `tests/commands/test_sql_scripts.py`.
