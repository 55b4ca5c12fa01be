# Peers took a stopping node for one on a copy of the bucket

- **Found by:** an independent test, by a model.
- **How it showed:** Their logs said "different copies of one store".
- **Cause:** The node deleted its mark while it still answered.
- **Fix:** It deletes the mark after its server has stopped.
- **Test:** `test_a_stopping_node_keeps_its_mark_for_as_long_as_it_answers`. It fails if the mark is deleted first.
- **Cost:** A stop takes one request longer, at most 1 s.
