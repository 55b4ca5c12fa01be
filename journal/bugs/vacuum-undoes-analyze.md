# A node's `VACUUM` undid `ANALYZE`, and failed on some FTS4 tables

- **Found by:** a review of [the fix for erasing](erased-row-stays-in-the-head.md), by a model.
- **How it showed:** After `ANALYZE; VACUUM`, a query of a rare status visited 200,000 rows in place of 10. And `VACUUM` failed if an FTS4 index had lost its content table, or had a program's tokenizer.
- **Cause:** That fix deleted all samples, and had to open each index to merge it.
- **Fix:** A sample goes only if its row no longer has its values, or if a node cannot compute them. An index of FTS3 or FTS4 that cannot be opened is merged under a bare statement, which is put back within the request.
- **Not taken:** Comparing a sample's bytes with the index's would need a walk of each index. A query finds its row by the key.
- **Tests:** `test_the_samples_of_other_rows_stay` and `test_nor_does_one_that_only_its_program_can_open`.
- **Cost:** A short query for each sample. At first each also searched the schema, and a review found that this passed 5 s with 1,800 indexes. The merge still counts towards a request's 64 MiB and 5 s, so a shop with a full-text index meets those limits sooner than on 0.5. It is refused with nothing changed, and the extension's `VACUUM` has neither limit.
