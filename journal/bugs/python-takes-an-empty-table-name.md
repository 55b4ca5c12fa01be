# A feed with an empty table name sent every table

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** `follow(tables=[""])` gave all tables, though `tables=""` was refused.
- **Cause:** A node leaves empty names out, and no name means all.
- **Fix:** Python refuses an empty name.
- **Test:** `test_a_string_may_name_several_tables`.
- **Cost:** None.
