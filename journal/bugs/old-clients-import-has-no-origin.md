# An import by a client of 0.2 looked like sales

- **Found by:** a review of earlier records, by a model.
- **How it showed:** Its rows came with no `origin`, though nodes of 0.2 had marked them.
- **Cause:** Nodes took a commit without `origin` for an ordinary transaction, and those clients do not know the field.
- **Fix:** A streamed commit with a `page_count`, no reads and no tip is stored as an import if its note is `import`. With another note its origin is stored as unstated, and feeds infer it as 0.2 did:
  it is an import if it writes every page of the new state and does not add one to SQLite's change counter.
- **Wrong guess:** That no fix is possible, since `import_file` of 0.2 and a plain `commit` of the same pages by 0.3 send the same 19 messages. They do, but that commit loads a whole file too, so calling it an import is right.
- **Options:** Marking every such stream would turn a gRPC program's streamed transactions into imports, which consumers skip. The change counter tells those apart.
  The first rule was 0.2's own: at least as many pages as the volume had. It called two sales an import if they were streamed together and doubled a shop.
  Refusing the old form would also refuse the extension's large transactions, which have no reads either, and no client sends its version.
- **Test:** `python/tests/test_origins.py`. It sends those messages, and does not run that release.
- **Cost:** A plain streamed commit of a whole file now has the origin `import`. As under 0.2, an import with its own note passes for a transaction if its file's counter is exactly one more than the volume's, or if it is a small first commit.
