# The outside check took a replica's first, empty state for a wrong one

- **Found by:** The outside check itself, which failed once on a loaded machine.
- **How it showed:** A read of the replica got "no such table: stock". The record was not kept, so the cause is inferred.
- **Cause:** A new replica is an empty database until its first copy is whole. The check reads it from its first second, while faults are dealt. A replica whose node gave no answer showed the same error.
- **Fix:** The check allows that state only before the first read that has tables, and before the replica's first line of output. It looks for that line before each read, so no clock decides. The manual names it.
- **Test:** `test_doctored_shops.py`: a replica that stays empty, or becomes so, is caught.
- **Attempts and wrong guesses:** Making the file appear only when it is whole was ruled out. A reader that came early would create the file itself, and keep that empty one after the rename.
- **Cost:** None.
