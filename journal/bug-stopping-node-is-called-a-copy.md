# Peers took a stopping node for one on a copy of the bucket

- **Found by:** an independent test, by a model.
- **How it showed:** Their logs said "different copies of one store".
- **Cause:** The node deleted its mark while it still answered.
- **Fix:** It deletes the mark after its server has stopped.
- **Test:** None: it is a race of a few milliseconds that shows only in a log.
- **Cost:** A stop takes one request longer, at most 1 s.
