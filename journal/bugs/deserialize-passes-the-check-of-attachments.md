# `deserialize` inside a read gets past the check of attachments (open under a program's own authorizer)

- **Found by:** a second reading of the tests of attached volumes, by a model. It was then shown on a release build.
- **How it showed:** A connection had one volume attached to another, and read the attached one inside `BEGIN`. It replaced its main database by `deserialize`, and set `PRAGMA locking_mode = EXCLUSIVE`. After its `COMMIT`, a new read missed a commit that had been acknowledged.
- **Cause:** By reading, the extension checks what a volume [is attached to](../extension-rules.md) only when it takes a read lock. The pragma then goes to the new main database, which does not refuse it, and SQLite never gives the lock back.
- **Fix:** The extension's authorizer refuses that pragma if the main database is no volume and a live one is attached.
- **Test:** `test_a_volume_keeps_no_lock_for_good_once_the_main_one_is_replaced`.
- **Cost:** None.
- **Open:** A program that has set its own authorizer has replaced ours, and no volume is called from the pragma on. That case of the test is expected to fail.
