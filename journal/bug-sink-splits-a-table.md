# The sink gave each spelling of a table its own folder

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** With `Sales` in one shop and `sales` in another, the total over one folder left a shop out.
- **Cause:** Folders and columns were kept by the exact name, while SQLite ignores the case of letters.
- **Fix:** A table goes by the spelling that the checkpoint has. A step with a second spelling loses, and is made again.
- **Test:** `test_a_table_has_one_folder_however_it_is_spelt`.
- **Cost:** None. A target that already has both folders keeps both.
