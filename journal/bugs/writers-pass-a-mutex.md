# A batch, or an update through a view, passed the mutex row

- **Found by:** an independent check of a record of clients' requests, by a model. A test of the release found the view.
- **How it showed:** A batch cancelled an order while a till held it by an `UPDATE`, 10 of 10 times. Two tills that took the mutex through a view with an `INSTEAD OF` trigger were both inside, 10 of 10 times.
- **Cause:** Only a first statement on a snapshot asked for the latch, and only for rows that it had updated itself. Two writes never clashed.
- **Fix:** Every write of a row *heeds* its hold, and so does every read in a request that commits. A first statement that writes nothing itself holds the rows that its triggers update.
- **Test:** `test_a_row_is_one_tills_alone_however_it_and_its_rival_come_to_it`.
- **Cost:** A batch waits for the holders of its rows, and one more lock for each updated row.
