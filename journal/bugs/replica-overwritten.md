# A file that was copied over a running replica went unnoticed

- **Found by:** an independent test of the connectors, by a model.
- **How it showed:** Later commits went onto the old pages, so readers saw a state that the volume never had.
- **Cause:** Only the log's index and the inode were watched, and `cp` changes neither.
- **Fix:** A length or a change time that no checkpoint of the command explains makes it compare the file's sum before it writes.
- **Test:** `test_a_file_that_is_copied_over_it_gets_no_commit`.
- **Cost:** Another program's checkpoint, or a `chmod`, costs one reading of the file. A copy that ends within one of the command's own checkpoints is seen only at the next start.
