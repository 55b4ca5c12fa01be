# A daemon could not open any volume

- **Found by:** An independent test of the clients, by a model.
- **How it showed:** A program used a volume and forked, and the child closed its descriptors. Each new connection then failed with "Bad file descriptor".
- **Cause:** With its feature `signal`, every runtime of tokio copies a socket that is global to the process, by the number that it had in the parent.
- **Fix:** The extension is built without that feature. The child's sale was then saved.
- **Test:** `test_the_extension_is_built_without_tokios_signals` in `crates/sqlite/tests/test_sqlite_forked_journal.py` asks cargo for the features.
- **Attempts and wrong guesses:** Tokio has no way to leave the socket out at run time. `cargo build --workspace` gives all crates the same features, so an extension from that build, which the tests use, still fails. The manual's command and the wheel build it alone.
- **Cost:** None.
