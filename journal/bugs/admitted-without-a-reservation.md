# A till was told "unpaid" while the extension held the shop

**Found** by an independent check of concurrent transactions under faults, by a model. No release had it.

The extension held `BEGIN IMMEDIATE` for 12 s. The home's request for its [reservation](../concurrent-by-default.md) timed out after 8 s, and it then admitted its transactions without one.
So two writers were inside the lock, and both could have charged the card. The replay failed the second one's commit.

**Fix.** The request has no time limit, and its errors go to those who wait. Once a reservation is lost, or nothing has been heard of it for 0.5 s, each transaction's next statement waits for a new one.

**Test.** `test_no_sale_is_told_anything_while_another_writer_keeps_the_volume`, in `test_sql_reservations.py`. The model of admission checks that nobody runs after a loss. The 0.5 s have no test.
