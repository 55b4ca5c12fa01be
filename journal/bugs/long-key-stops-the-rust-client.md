# A row with a very long key stopped the Rust client's feeds for good

- **Found by:** an independent test of the connectors, by a model.
- **How it showed:** An update of a row whose key had 15 MiB of UTF-16 failed as `unavailable` at every try.
- **Cause:** The event has the key three times, each half as long again in UTF-8, and the client took 64 MiB at most.
- **Fix:** It takes 128 MiB. The largest row makes 72.
- **Test:** `an_update_of_a_row_whose_key_grows_by_half_in_utf_8_arrives`.
- **Cost:** None.
