# A sink that was started again without `--snapshot` lost the rest of its snapshot

- **Found by:** an independent test of the connectors, by a model. 0.5 does it too.
- **How it showed:** A sink to a web hook was stopped inside a snapshot, and started again without the option. Its reader kept 2,571 of 20,001 rows for good, with a lag of 0.
- **Cause:** A node looked for a consumer's fixed snapshots only if the request asked for snapshots. So the second sink sent the volume from LSN 1, and the reader dropped all that as earlier than its half snapshot.
- **Fix:** A worker's feed of rows gets the snapshots that are due, with or without the option. It gets no others.
- **Options:** A refusal would have been simpler. But a first load by hand, and then a service without the option, is ordinary use.
- **Tests:** `test_a_snapshot_that_was_begun_is_finished_without_the_option` and `test_a_worker_without_the_option_gets_the_snapshots_that_are_due_and_no_other`.
- **Cost:** One more read of the consumer when a worker opens a feed of rows.
- **An independent check of that,** by a model: a worker that still had a snapshot of its own due got none for the shops that it gained. A feed that takes a consumer's snapshots now takes all that are due. `a_worker_that_names_one_snapshot_gets_the_others_that_are_due` tests it.
