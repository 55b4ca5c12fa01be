# An import by a client of 0.2 looked like sales

- **Found by:** a review of earlier records, by a model.
- **How it showed:** Its rows came with no `origin`, though nodes of 0.2 had marked them.
- **Cause:** Nodes took a commit without `origin` for an ordinary transaction, and those clients do not know the field.
- **Fix:** Nodes refuse the shape that such an import has, and name the upgrade: a stream with a `page_count` and a note, but no origin, reads or tip. Its note is `import`, or it starts with the whole first page of a database.
- **Tried first:** Storing the origin as unstated, and inferring it from SQLite's change counter as 0.2 did. An import still passed for a sale if its counter was exactly one more than the volume's, or if it was a small first commit.
- **Options:** Marking every such stream would turn a gRPC program's streamed transactions into imports, which consumers skip. No client sends its version, and those of 0.2 already send a `base_checksum`.
- **Test:** `python/tests/test_origins.py`. It sends those messages, and does not run that release.
- **Cost:** A newer client's plain commit of a whole database with a note is refused too, if it is large enough to be streamed.
- **A later fix:** The extension's commits have a tip, except when one is sent again after its sequencer has changed. A first commit of over 32 MiB with a note was then refused. It now goes with empty reads, which change nothing, as a new size demands the head.
  The extension of 0.4 cannot do that, so nodes also pass a commit that has a checksum for LSN 0, which no import of 0.2 has. Its first commit after a deletion is still refused, and works when it is run again.
  `test_a_large_first_commit_outlasts_its_sequencer` and `test_a_first_commit_that_the_extension_of_0_4_sends_again_is_saved` fail without these.
