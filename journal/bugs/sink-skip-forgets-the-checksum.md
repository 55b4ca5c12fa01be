# After a skip, a sink did not notice a bucket that was put back

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** The sink kept three lost sales and missed the new commits with their LSNs.
- **Cause:** `skip --sink` replaced the cursor by a bare LSN, and did not check the old one.
- **Fix:** It compares the old cursor with the history, and stores the checksum of the state at the gap's end.
- **Test:** `test_a_skip_does_not_hide_that_the_bucket_was_put_back`.
- **Cost:** Two more requests for a skip. If that state has expired or is damaged, the cursor is still bare.
