# An import's conflict named an old head

- **Found by:** a review of the design, by a model, and then reproduced.
- **How it showed:** After a lost answer, the conflict's `head` was the LSN after the base, however many had been acknowledged since.
- **Cause:** Both clients settle such an import from the log, and took the commit that they read there for the head.
- **Fix:** They ask for the head.
- **Test:** `an_import_whose_refusal_is_lost_conflicts_with_the_current_head`, `test_an_import_that_cannot_be_sent_conflicts_with_the_current_head`.
- **Cost:** One more request in that case.
