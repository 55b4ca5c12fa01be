# Sales could wait for threads of low priority

- **Found by:** a review of the design, by a model. The search for an id was found in traces of [a lost zone](../lost-zone-in-sql.md).
- **How it showed:** Only by reading, except for that search, which took up to 1 s on full cores.
- **Cause:** A lowered thread may stand still for long, also while it holds a lock.
  - SQL's readers had nice 5, and took the locks of the node's streams and replicas.
  - Large flushes and the search for a sale's id had nice 10. The search also queued behind late feeds.
  - A report has nice 19, and took the watchdog's list, which every run needs. The watchdog also waited for a report's state while it held that list.
- **Fix:** All but reports have the usual priority. A report is on the watchdog's list from before its thread starts, and no other thread waits for its state.
- **Test:** `a_reports_thread_shares_no_wait_with_others`. The other changes have none.
- **Cost:** Long reads now get as much of a full core as a sale's thread does.
- **Left:** A miss still joins a chunk that is being read ahead at nice 10, and waits up to 250 ms for a cache's recovery. A late feed in frames still takes its replica's lock at nice 10.
