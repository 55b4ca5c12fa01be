# A bulk delete's reply aborted a node

- **Found by:** a review of earlier records, by a model.
- **How it showed:** An error for a key that was not in the request ended the process.
- **Cause:** The S3 library unwraps its search for that key.
- **Fix:** A reply with any error fails the request before the library reads it.
- **Test:** `an_error_for_a_key_that_was_not_named_fails_the_delete`.
- **Cost:** None.
