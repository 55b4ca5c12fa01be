# `erase` kept a customer's number as a divider, and her words as delete marks

- **Found by:** an independent test of the reworked `erase`, by a model.
- **How it showed:** `erase` succeeded, and the export had a deleted `INTEGER PRIMARY KEY`. In another shop it had the customer's name, in an FTS4 index that had never been built.
- **Cause:** The proof missed two places. A table's interior page keeps a deleted rowid as a divider. And a deletion from an index that lacks the row writes its words as delete marks, which stay if that is the only segment, since SQLite then merges nothing.
- **Fix:** A divider that is not the last rowid of its child is a trace, so a node vacuums. A lone FTS3 or FTS4 segment is searched for marks. No `VACUUM` clears those, so `erase` refuses and advises `rebuild`. FTS5's lone segments are not searched.
- **Test:** `test_it_clears_a_number_that_divides_a_tables_pages` and `test_it_refuses_a_lone_segment_that_marks_deleted_words`.
- **Cost:** More passes over the temporary copy. Not measured.
