# An empty `--table` took every table

- **Found by:** an independent test of the clients and connectors, by a model.
- **How it showed:** `--table "$UNSET"` sent all tables to a hook, customers included, and exited with 0.
- **Cause:** Empty names were dropped, and no name stands for all.
- **Fix:** `sink`, `follow` and the HTTP feed refuse a list that has only empty names.
- **Test:** `test_an_empty_list_of_tables_does_not_stand_for_all`.
- **Cost:** Who meant all tables must leave the option out.
