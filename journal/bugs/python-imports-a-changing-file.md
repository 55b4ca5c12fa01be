# Python imported a torn file, or another file

**Found by.** An independent test of the clients, and one of SQL, by a model.

**How it showed.** `import_file` saved half of a transfer. After an unknown outcome, `settle()` saved the first pages of
a file that had been built anew.

**Cause.** The file was checked once, and opened again for each sending with no second look.

**Fix.** The inode, size, time and header are noted at the call, and compared after every batch of every sending. If
they differ, the stream ends without a commit, and the log says what became of earlier sendings.

**Test.** `tests/commands/test_live_files.py`: the two tests of Python's import.

**Cost.** If the file has changed and nothing has been committed since the base, `settle()` stays unknown until the
volume's next commit.
