# The sink gave each spelling of a table its own folder

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** With `Sales` in one shop and `sales` in another, the total over one folder left a shop out.
- **Cause:** Folders and columns were kept by the exact name, while SQLite ignores the case of letters.
- **Fix:** A table goes by the spelling that the checkpoint has. A step with a second spelling loses, and is made again.
- **Test:** `test_a_table_has_one_folder_however_it_is_spelt`.
- **A wrong first try:** It applied to old targets too. An independent test of the fix, by a model, showed that a shop's updates then left the folder that had its inserts, as format 2 recorded no tables. `test_a_target_of_an_earlier_release_keeps_each_spellings_rows_together` holds that they stay.
- **Cost:** A new field in `checkpoint.json`. Two folders that an earlier release began [stay apart](bug-old-sink-target-gives-wrong-sums.md).
