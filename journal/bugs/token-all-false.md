# `FENCEPOST_TOKEN_ALL=false` issued a token for every volume

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** With that variable and no scope, `fencepost token --write` printed a token for everything.
- **Cause:** The parser counts a variable that is false as given, and no scope meant the empty prefix.
- **Fix:** Only `--all` gives the empty prefix.
- **Test:** `test_a_switch_that_is_off_issues_no_token_for_everything`.
- **Cost:** None.
