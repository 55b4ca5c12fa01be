# A comment swallowed the rest of a script with CR line ends

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** If such a file ended in LF, all after its first `--` was a comment. `migrate` recorded the script as done, and the shell exited with 0.
- **Cause:** Only a comment that was still open at the end was searched for CR.
- **Fix:** Every such comment is, and no statement after it is given out.
- **Test:** A case of `test_a_script_that_cannot_run_as_written_saves_nothing`.
- **Cost:** None.
