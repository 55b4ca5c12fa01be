# Workers voided each other's snapshots

- **Found by:** an independent test of the connectors, by a model.
- **How it showed:** Two sinks with `--worker --snapshot` loaded 24 shops into a web hook. After one was frozen, or the hook was down for 36 s, the copy lacked up to 48,000 of 361,000 rows, with a lag of 0.
- **Cause:** Each run took its snapshot at the head that it found, so the old and the new owner of a volume sent different sequences. A later commit from the old one made the reader drop the rest of the new snapshot. Or the old one saved its cursor, and the new snapshot, once cut short, never started again.
- **Fix:** The consumer's record fixes each volume's snapshot once, at the heads that its first worker finds. A volume that is made later starts at its first commit. So all senders send stretches of one sequence, and the reader's rule of 0.5 is safe whatever their leases and clocks do. Nodes decide this, so it holds for workers over HTTP and in Rust and Python. A sink to Kafka or a hook that is alone is now a worker without a lease, so two that overlap in a deployment are safe too.
- **Not built:** A check of the lease before each request, with saves refused to a worker that has lost the volume. A request that is under way when its sender freezes passes any such check. Marks at a snapshot's start and end would cover that, but only for readers that are rewritten.
- **Test:** `test_a_sink_that_was_replaced_inside_a_shops_first_rows_voids_none`, and `a_worker_asks_for_the_same_snapshots_after_a_trouble_or_a_reconnection`.
- **Cost:** One more write of the consumer at its first start, and one more read for each worker's feed. A snapshot that cannot be read no longer moves on at a restart: it takes a skip. The record gains a field at its end, which a node of 0.5 ignores, and drops when it saves. So the fix holds once all nodes are upgraded.
