# A replica never passed a stray write that had been mended

- **Found by:** an independent test of the connectors, by a model.
- **How it showed:** Every start failed at the broken commit, though the head was a database. Some broken headers were copied instead, and then no start could open the file.
- **Cause:** The first commit after a start was written at once, and the check knew only the header's magic and sizes.
- **Fix:** A state that is no database stops the command only if it is the head. The check also covers the other fields for which SQLite refuses a file.
- **Test:** `test_it_passes_a_broken_header_once_that_is_mended`.
- **Cost:** None.
