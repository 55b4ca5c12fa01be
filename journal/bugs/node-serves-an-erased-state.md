# A node confirmed an erasure, and went on serving the customer

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** A transaction over HTTP had counted the customers, and sent a query now and then. After `erase` had succeeded, it selected the erased name. A slow export gave 20 MB of erased rows.
- **Cause:** A node confirmed once its replicas and reports had let go. But a connection keeps the pages that it has read, and an export reads 24 MiB ahead.
  Reading the code showed a third hole. The roll call named one volume of each shard, so a report on another erased volume of that shard was not ended.
- **Fix:** The roll call names every volume. Before it confirms, the engine notes each one's oldest state. Whatever keeps content for a client asks `Service::refuse_erased` before it passes more on: each run of SQL, each batch of an export, and each part of a feed.
  Asking at the exit needs no list of holders, and no wait for a slow client. The note goes if the volume's head goes back, as when a bucket is put back.
- **Test:** `test_no_transaction_export_or_cache_file_outlives_an_erasure`. No test shows the feed's check failing without the fix, since the feeds that were tried had no more waiting than a socket holds.
- **Cost:** One lookup under a shared lock at each of those exits, which was not measured. Bytes that a socket has taken still arrive.
