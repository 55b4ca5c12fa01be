# An import gave up at the first refusal

- **Found by:** a model that opened 64 shops from a template, 16 at a time.
- **How it showed:** 37 of the imports failed as `overloaded` within 0.8 s, though `--timeout` was 30 s. Now all 64 are in after 1.6 s.
- **Cause:** The Rust client sent an import once, as it cannot read a reader twice. The command had its own loop of three sendings, with no pause, and only for `unavailable`.
- **Fix:** The client repeats an import with its usual back-off, and the command's loop is gone. The command reads its file again, or its copy of a pipe.
  For any other reader the client keeps the first 32 MiB, since a node refuses an upload as it begins. A temporary file would lift that limit, but would write up to 2 GiB for every import.
  The time of the first two failed sendings is not counted, so an import that takes longer than its timeout still outlives a node. One whose outcome is unknown is looked up in the log, as before.
- **The same kind:** `fencepost write` gave up after about 2 s, as a till's transaction should, and now waits too. Export, restore, delete and the Python client already waited.
  `fencepost sql` still reports a refusal at once.
- **A wrong guess:** The test's first form passed with the old command. Its import needs less room than one that the node must check, and fitted in what the others left.
- **Tests:** `crates/fencepost/tests/client/overloads.rs`.
- **Cost:** Up to 32 MiB of the client's memory for each import from a reader.
