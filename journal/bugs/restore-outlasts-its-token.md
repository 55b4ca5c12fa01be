# A restore was saved long after its token had been revoked

- **Found by:** an independent test of upgrades and keys, by a model.
- **How it showed:** While the bucket throttled a restore, its token was revoked and got 401. Once the throttling ended, the restore was saved, with the revoked subject as its author.
- **Cause:** The token was checked when the request came, but a restore is a job that outlasts its request.
- **Fix:** The job keeps the pass, and checks it before each turn and each proposal. A request with a good token that had joined such a job starts its own. Imports already checked after their upload.
- **Test:** `test_a_restore_that_outlasts_its_token_saves_nothing`, with and without `undo_later`.
- **Cost:** A restore whose token expires on the way uploads again under the next token.
