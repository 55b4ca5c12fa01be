# The total of a misspelt column was 0

- **Found by:** an independent test of the operator's tools, by a model, as a lead.
- **How it showed:** `sql --prefix shop- 'SELECT sum("pence") FROM t'` gave 0 for each shop that had no such column, and `--then` added that up. A migration that has reached only some shops is enough.
- **Cause:** SQLite takes a word in double quotes for a text if no column has that name. Nodes allow that, as programs and schemas rely on it.
- **Fix:** If the query has double quotes, each shop also compiles it with backquotes in their place, in the same request. The query that runs keeps its own text, so its headings are unchanged.
- **Test:** `test_a_column_in_double_quotes_that_a_shop_lacks_is_no_text`.
- **Cost:** With `--prefix`, a text needs single quotes, as it already did in `--then`.
