# `revert` took one row for another

- **Found by:** independent tests of head office's tools and of open leads, by models.
- **How it showed:** Bob's paid basket became unpaid, as it got the id of Ann's in the commit that deleted hers. A redeemed voucher came back under its old code. An inserted row whose key had changed since stayed, and was not listed. Rows whose keys held a NULL were missed.
- **Cause:** A feed shows a reused id as an update, and a new key as a delete and an insert. The undo took both at their word.
- **Fix:** A row is left if SQLite could have reused its id in a later commit, and so is a reference to such a row. A delete and an insert that share a rowid, a unique value or their other values go back together or not at all. [The design](../revert-proves-its-undo.md) gives the rules.
- **Test:** `test_a_row_whose_id_one_commit_may_have_reused_is_left`, `test_a_voucher_that_was_redeemed_under_its_new_code_stays_gone`, `test_an_inserted_row_whose_key_has_changed_since_is_listed`, and `test_revert_random.py`.
- **Cost:** In a table with a plain `INTEGER PRIMARY KEY` and no unique column, the row with the highest id is left and listed once a sale has updated it.
