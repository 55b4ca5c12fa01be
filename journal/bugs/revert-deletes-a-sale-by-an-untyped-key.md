# `revert` deleted a later sale, and put rows back under strangers

- **Found by:** an independent test of SQL and `revert`, by a model, before the command was released.
- **How it showed:** Each of these ended with exit code 0.
  - A sale referred to the barcode `'5012345'` by the number 5012345, in an untyped column. The undo deleted that product, and the cascade took the sale.
  - The commit deleted an order's lines. The order was deleted later, and its id went to a new one, which got the lines. After the first fix, so did a customer who had been given the old one's unique card.
  - The commit reloaded a catalogue, so ids went to other products. A product that had sold since got the old one's name.
  - `--table` with a table that the commit had not changed undid nothing, and every later run said `done`.
  - After a rebuild with another primary key, a row came back and was listed as left.

  A table with NULLs in its primary key failed with an error about `VALUES`.
- **Cause:** `parent.a = child.b` is not the comparison that a foreign key makes. Only the later commits of the commit's own tables were read. A row's id was taken for its identity.
- **Fix:** The comparison also tries the parent's affinity. The later commits of parent tables are read too, and an undo that would refer to a deleted row is refused. If the commit changed a unique column of a row that has changed since, the whole row is left and listed. An empty undo and a new primary key are refused, and a key with a NULL goes by its rowid.
- **Tests:** Those in `test_revert.py` from `test_a_number_that_refers_to_a_text_keeps_its_sale` to `test_rows_whose_keys_are_null_come_back`. Each failed before.
- **Cost:** A slip in a unique column, such as a barcode, is no longer undone in a row whose count has moved since. It is listed.
- **What is left:** A reload of a table whose only unique column is its id still looks like an update. The manual says so.
