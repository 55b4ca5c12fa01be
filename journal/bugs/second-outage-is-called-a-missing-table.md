# A second outage of an empty volume was called "no such table"

- **Found by:** the project's own tests, when a model changed [how an empty schema is loaded](cause-cannot-be-asked-for.md). It then showed without that change too.
- **How it showed:** A connection missed a table in an outage, read the still empty volume afterwards, and missed a table in another outage. It got "no such table" with no node asked.
- **Cause:** SQLite ignores a lock that fails as it checks its schema, so the extension shows it a decoy first page. An empty volume has no page to read in between, so SQLite still had the last decoy's change counter, and kept its cache.
- **Fix:** Each decoy makes SQLite drop its cache.
- **Test:** `test_nor_is_a_second_outage_of_an_empty_volume`.
- **Cost:** None.
