# A crowd of sales with old ids held up a cold writer

- **Found by:** reading, by a model. It had no test.
- **How it showed:** 140 sales waited for a search of their ids, whose reads hung. Another sale needed a prefetch run but nothing from the bucket, and was not saved until the crowd had begun to fail. Behind 80 it waited about 5 s.
- **Cause:** A sale waited for the search inside its prefetch run, on a thread. A volume has 64 places for those.
- **Fix:** The prefetch run passes the id by, and so fetches its pages while the search goes on. The sale then waits without a thread. Its real run checks the id as before.
- **Test:** `test_a_crowd_with_old_ids_keeps_no_cold_writer_waiting`.
- **Cost:** A sale that turns out to be saved already has had its pages fetched in vain.
