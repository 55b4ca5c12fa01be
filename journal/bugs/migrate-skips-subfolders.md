# `migrate` passed over subfolders, and said that a shop was current

- **Found by:** a triage of 0.6's open leads, by a model.
- **How it showed:** With `V2` in a subfolder, `V1` and `V3` ran with exit code 0. A price ended at 200, and not at 220.
- **Cause:** The command kept a folder's `.sql` files, and dropped all else without a word. That also hid `2.sql.txt` and `V2__prices.py`.
- **Fix:** It refuses a folder with a `.sql` file in a subfolder, or with another file that is named like a migration. It names all else that it leaves out, except hidden entries.
- **Rejected:** Refusing every subfolder would break drizzle-kit's folders, whose `meta/` has only JSON. Running subfolders needs a rule for names, as Prisma calls every script `migration.sql`.
- **Tests:** `test_a_folder_is_refused_if_one_of_its_migrations_would_not_run`, `test_whatever_else_is_left_out_of_a_folder_is_named`.
