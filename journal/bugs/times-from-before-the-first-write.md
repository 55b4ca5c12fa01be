# Times from before a transaction's first write were saved out of order

- **Found by:** an independent check of a record of clients' requests, by a model. A test of SQL found the second case.
- **How it showed:** A sale got the time that an earlier query had only compared with. And a time that was read after a plain `BEGIN`, and then inserted, went back in 45 of 214 commits. Pollers missed those sales.
- **Cause:** Pinned times were one list, so a replayed query that no longer needed its time left it to the next statement. A reader's time had no place in the order. After a change of the schema, a transaction also took its own first time again.
- **Fix:** Pins go by statement, and one that is not answered yet draws afresh. At its first write, a transaction takes a place for the times that it has read. If a later time is out by then, it is replayed with fresh ones, and so fails only if its client was told one.
- **Test:** `test_a_sale_does_not_get_the_time_that_an_earlier_query_has_compared`, `test_a_time_that_was_read_before_a_later_one_was_saved_is_not_saved` and `test_time_does_not_go_back_after_a_change_of_the_schema`.
- **Cost:** A plain `BEGIN` that returns the time before it writes can get `SQLITE_BUSY`, as on a serial shop. In a first version the failing replay drew its times in the order, and so failed all who had read meanwhile: 58 sales were saved in 10 s.
