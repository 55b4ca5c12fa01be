# A replica failed after another program changed its page size

- **Found by:** an independent test of SQL, by a model.
- **How it showed:** With larger pages the next start failed once. With smaller ones it could not read the file.
- **Cause:** The command wrote a log of 4 KiB pages for a database with others.
- **Fix:** A start first rebuilds such a file with the right size, which needs a moment with no reader. It then keeps a copy, as of any changed file.
- **Test:** `test_it_replaces_a_file_that_was_given_other_pages`.
- **Cost:** None.
