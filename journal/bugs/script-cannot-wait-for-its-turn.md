# A script after a read could not wait for its turn

- **Found by:** An independent test of the fixes to the Python client, by a model.
- **How it showed:** The usual migration, which reads `user_version` and then runs a script, got `database is locked` while a till was inside a sale. No release has it.
- **Cause:** The check of earlier reads ran first in the script's transaction. SQLite does not let a transaction that has read wait for the write lock.
- **Fix:** A script's write runs first and is checked before it can commit. A `BEGIN` whose first change sets the number that was read still cannot wait, and fails with nothing changed.
- **Test:** `python/tests/test_connect_scripts.py`: `test_a_script_after_a_read_waits_for_its_turn`.
- **Attempts and wrong guesses:** `BEGIN IMMEDIATE` would forbid a script's writes to an attached file. The first fix also checked after a write to a temporary table, which has no turn; a later test found that. Inside a script's own transaction the check now waits for a write to a volume.
- **Cost:** A refused write has run its triggers and functions before it is rolled back.
