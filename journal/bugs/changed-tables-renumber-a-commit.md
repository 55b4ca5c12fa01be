# A sale counted twice after `--table` was changed

- **Found by:** an independent test of the connectors, by a model.
- **How it showed:** A sink to a web hook was stopped, and started with one more table. The reader counted 1,200 pence of 1,100. With a table fewer, it would drop a new row.
- **Cause:** `total_order` counts only the chosen tables' rows, so a repeated commit was numbered anew. SIGTERM dropped the request under way, so even a clean stop left repeats.
- **Fix:** Each row also has its place among its own table's rows, in Debezium's field `data_collection_order`, and the manual's rule uses that. After SIGTERM the sink waits for the answer that is due, and a request ends with a commit if it can. So the rule of 0.5 goes wrong only if the tables change after a kill, or after a stop inside a commit of several requests.
- **Not built:** Numbering over all tables. The node would have to decode those that were left out, and leaving one out is the way past a row that is too large.
- **Test:** `test_a_commit_that_comes_again_with_other_tables_counts_once`.
- **Cost:** 26 bytes for each message. A stop takes up to 20 s longer if the target is silent.
