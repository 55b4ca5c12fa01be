# `verify` missed an upload that was cut short

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** An upload that ended at a frame passed, once its commit had expired.
- **Cause:** Only the blocks of rows after the oldest LSN were read.
- **Fix:** Every row's block must lie within its object.
- **Test:** `verify_finds_an_expired_commits_upload_that_ends_early_at_a_frame`.
- **Cost:** None.
