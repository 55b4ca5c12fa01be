# The Rust client gave `unavailable` for a token that had ended

- **Found by:** a review of earlier records, by a model.
- **How it showed:** An attempt that was open when its token expired or was revoked failed with the code of an outage.
- **Cause:** The client took every reason for which a node ends a session as a call to try elsewhere.
- **Fix:** `unauthenticated` is passed on as it is.
- **Test:** `frames_over_tls_end_when_their_token_expires_or_is_revoked` now checks the code of a confirmation and of a commit.
- **Cost:** None.
