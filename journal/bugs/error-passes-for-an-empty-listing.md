# An error with status 200 passed for an empty listing

- **Found by:** independent tests of history and of backups, by models, in 0.5.
- **How it showed:** A store or gateway answered a listing with status 200 and an `<Error>`. Retention then dropped a fork's pages, or commits after a consumer's cursor. `backup` left out all consumers, and `recover` took an old generation, both with exit code 0.
- **Cause:** The S3 library reads any XML without `<Contents>` as an empty last page, and never looks at `IsTruncated`.
- **Fix:** `crates/bucket/src/listing.rs` sees every page first. It must parse, have `IsTruncated` and no `Error`, and have a token if it is truncated. Anything else is a failure, and is sent again.
- **Options:** The root's name and `KeyCount` are not checked, so that a store which words those otherwise still works.
- **Test:** `only_a_whole_listing_shows_that_a_folder_is_empty`.
- **Cost:** Each page is parsed twice.
