# A full node closed a feed whose client read steadily

- **Found by:** an independent test of the connectors, by a model, from reading. We then reproduced it with snapshots of two shops.
- **How it showed:** A client that read 2 MiB a second was cut off as a slow one, when exports filled the node.
- **Cause:** The second snapshot waited for the first to end, and that counted as waiting for the client.
- **Fix:** What the client takes of any commit counts as progress for all large commits of its feed.
- **Test:** `test_a_steady_reader_is_not_closed_for_the_commits_that_wait_their_turn`. A second reader, a model, saw that a busy machine could hold the test's reader up for over the node's 5 s. The test now measures that, and takes its verdict from the first trial in which the reader was steady.
- **Cost:** A lock for each part of rows; not measured.
