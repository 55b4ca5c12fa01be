# A sink added a table of SQLite's own without its rows

- **Found by:** an independent test of the clients and connectors, by a model.
- **How it showed:** A sink of all tables was restarted with `--table sales,sqlite_sequence`. It took no snapshot of the second, so its total was 1 where the shop had 4.
- **Cause:** The sink believed that "all" had included SQLite's own tables, which a feed gives only by name.
- **Fix:** Its selection follows the feed's rule.
- **Test:** `test_a_table_of_sqlites_own_that_is_added_to_all_starts_with_its_rows`.
- **Cost:** None.
