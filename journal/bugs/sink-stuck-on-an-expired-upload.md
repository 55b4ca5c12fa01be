# A new sink was stuck on expired commits that a node still had in its window

- **Found by:** an independent test of the connectors, by a model.
- **How it showed:** The sink got LSN 1 from the window, and `expired` for LSN 2. With its cursor at 1 it could take no snapshot, and had none of 30,001 rows.
- **Cause:** A window keeps commits that retention has dropped, but the writes of a large commit are only in the bucket.
- **Fix:** If a window has an upload after a volume's first commit, a feed takes that first commit from the archive. That says `expired` while the cursor is still 0.
- **Test:** `a_feed_gets_no_first_commit_from_a_window_whose_upload_has_expired`.
- **Cost:** One question to the sequencer for each such volume, and perhaps one read; not measured. Retention can still overtake a sink that is catching up, unless it has `--consumer`.

An independent test of feeds, by a model, later found the same without an upload. The rows of a small commit need the states around it too, and those had expired.
So a feed of rows also takes the first commit from the archive if a later one in the window is over a second old. The test is
`a_feed_of_rows_gets_no_first_commit_from_a_window_whose_states_have_expired`, and the cost is the same for each such volume.
