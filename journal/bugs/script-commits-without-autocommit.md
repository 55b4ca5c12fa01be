# A script committed the open transaction under `autocommit = False`

- **Found by:** An independent test of the fixes to the Python client, by a model.
- **How it showed:** On Python 3.12, a `rollback()` after an update and a script undid only the script. No release has it.
- **Cause:** The check of scripts committed first in every mode. `sqlite3` does so only in its legacy one.
- **Fix:** It commits only where `sqlite3` would.
- **Test:** `python/tests/test_connect_scripts.py`: `test_without_autocommit_a_script_is_part_of_the_open_transaction`. It needs Python 3.12.
- **Attempts and wrong guesses:** None.
- **Cost:** None.
