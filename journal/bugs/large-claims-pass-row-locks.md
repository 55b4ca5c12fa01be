# Large reads and writes passed row locks

- **Found by:** an independent test of SQL, by a model. A review of the design found the reads.
- **How it showed:** An `UPDATE` of 5,000 rows, or a `DELETE` with no `WHERE`, was acknowledged while a till held one of those rows, 6 of 6 times. A job that listed 1,000 orders held only some: 14 of 20 were shown to a till.
- **Cause:** A full set of claims widened to the table, but the reader of one row claimed nothing on its table. A statement latched 256 items, and dropped the rest.
- **Fix:** Intention locks. Each claim on a row also claims a part of its table, with which only widened claims clash. Holds widen in the same way, and none is dropped.
- **Test:** `claims_on_one_row_clash_alike_however_many_other_rows_come_with_them`, and `test_a_row_is_one_tills_alone_however_it_and_its_rival_come_to_it`.
- **Cost:** One or two more locks for each table that a transaction uses.
