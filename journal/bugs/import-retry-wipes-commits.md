# An import that was sent again replaced other commits

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** A sale came in during an upload, the upload's node died, and the import then succeeded over the sale.

**Cause.** Each sending asked for the head afresh. A piped import asked only after its pipe had ended.

**Fix.** The command reads the head once, before it opens its input, and gives it with its checksum to
`Client::import_on`.

**Test.** `tests/commands/test_live_files.py`: the two tests of a commit that gets in first.

**Cost.** A slow pipe into a busy volume now conflicts, as a slow upload always did.
