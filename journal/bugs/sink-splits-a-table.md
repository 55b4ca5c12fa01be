# The sink gave each spelling of a table its own folder

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** With `Sales` in one shop and `sales` in another, the total over one folder left a shop out.
- **Cause:** Folders and columns were kept by the exact name, while SQLite ignores the case of letters.
- **Fix:** A table goes by the spelling that the checkpoint has. A step with a second spelling loses, and is made again.
- **Test:** `test_a_table_has_one_folder_however_it_is_spelt`.
- **A wrong first try:** It applied to old targets too. An independent test of the fix, by a model, showed that a shop's updates then left the folder that had its inserts, as format 2 recorded no tables.
- **Old targets:** The sink then went on with two folders and a warning, and the manual's total still left shops out. Now it stops, changes nothing, and names the folders. Once the operator has moved the files into one, it joins their columns and goes on there. While old files are away, it stops at a second spelling. The tests are `test_a_table_with_two_folders_goes_on_once_they_are_one` and `test_no_second_spelling_is_written_while_old_files_are_away`.
- **A gap in that:** An independent test of the fix, by a model, showed that pyarrow gave null for the moved rows if they spelt a column in another case. Files never change, so the sink refuses to join those, before it asks for any move. The test is `test_two_folders_that_spell_a_column_differently_are_not_joined`.
- **Not chosen:** Moving the files itself. A loader that knows files by their paths would count them twice.
- **Cost:** A new field in `checkpoint.json`, and a step at the upgrade. A target with two spellings whose old files cannot be put back must be replaced.
