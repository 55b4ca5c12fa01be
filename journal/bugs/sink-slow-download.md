# A sink never got past a large file on a modest link

- **Found by:** an independent review of what the code assumes of other software, by a model.
- **How it showed:** At 40 Mbit/s, a file of 20 MB was downloaded again and again, and never appeared.
- **Cause:** The sink read it back as a small object, which gets 6.4 s, and early copies of the request shared the link.
- **Fix:** `Store::get_large` gives a get the time and the price of copies that a put of that size has.
- **Test:** `test_a_large_file_gets_the_time_to_come_back_from_the_bucket`.
- **Cost:** One listing of `.pending` for each step. The link must still carry 1 MB/s for each file, as for the put.
