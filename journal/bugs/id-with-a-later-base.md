# An id sent again with a later base was `invalid`, against the manual

- **Found by:** an independent test of the core, by a model.
- **How it showed:** The manual called it a new commit. It was refused if its first commit lay after the new base.
- **Cause:** A commit records a digest of its base and content, so the node cannot tell which of the two differs.
- **Fix:** The refusal stays, as such a request is a changed resend of a saved commit. Its message now names the base, and the manual has the rule.
- **Test:** `a_saved_commit_that_is_sent_again_on_a_later_base_does_not_apply_again` holds the refusal, which the release also gave. A second reader, a model, agreed with the remedy.
- **Attempts and wrong guesses:** The script that showed it demands 200 or 409. With 200 a saved sale would apply twice. A 409 says that no sending was saved, so its client would run the sale again. Both are worse than the refusal.
- **Cost:** None.
