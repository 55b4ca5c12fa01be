# `token --retire --subject` ended everybody's overlap

- **Found by:** a reading of the code, by a model.
- **How it showed:** The command took the subject, ignored it, and retired all former secrets.
- **Cause:** Options that describe a new token were accepted beside every action.
- **Fix:** `--subject`, `--consumer`, `--till`, `--write` and `--expires` are refused beside `--revoke`, `--revoke-subject`, `--rotate` and `--retire`.
- **Test:** `test_ending_tokens_takes_no_option_that_only_a_new_token_has`.
- **Cost:** Their variables must be unset for those actions too.
