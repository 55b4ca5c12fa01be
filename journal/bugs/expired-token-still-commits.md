# A token that had ended still worked

- **Found by:** an independent test of guards and limits, by a model.
- **How it showed:** A request whose head was sent with a valid token read, ran SQL and deleted its volume 18 s after the expiry. So did one that began before the store's first token.
- **Cause:** The token was checked once, on the head. The later checks of its grant never looked at the time.
- **Fix:** A caller holds a `Pass`, and every question to it first checks that the grant still holds. Filters on answers use `covers`, so a token's end cannot shorten a list unseen.
- **Test:** `test_a_request_that_is_still_arriving_ends_with_its_token`.
- **Cost:** A look at the clock and at the revoked list for each check, on the path of a commit.
