# A bare or skipped cursor did not notice a bucket that was put back

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** A consumer whose last move was a skip, or a save of a bare LSN, went on in the new history without `diverged`.
- **Cause:** Only a checksum shows another history, and those cursors were stored without one.
- **Fix:** The node looks up the checksum of every cursor that moves, and of one that is at a head, and a skip first checks the cursor that it replaces. A state that has expired or is damaged stays bare.
- **Test:** `test_a_bare_cursor_is_stored_with_its_checksum`.
- **Cost:** A save of bare cursors reads the consumer once more, and looks up those that are behind the head.
