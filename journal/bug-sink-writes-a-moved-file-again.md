# In a bucket, a sink can write a file again that was moved away (open)

- **Found by:** the project's own notes.
- **How it showed:** A sink is killed between copying a file into place and deleting it from `.pending`. Somebody moves the file away, and the next start copies it again, with the same name and bytes. A query over both places counts its rows twice. A folder is not affected, as a rename is one step.
- **Cause:** After the move, the bucket is exactly as it was just before the copy.
- **Why it is open:** With gets, puts and deletes there is no fix. A mark that is written before the copy would lose the file after a crash, and one written after it leaves the same gap. A multipart upload can be completed only once, so it could work. Neither `Store` nor the stand-in has those calls, and it was not tried.
- **Test:** `test_a_file_that_was_moved_away_is_not_written_again` is expected to fail.
