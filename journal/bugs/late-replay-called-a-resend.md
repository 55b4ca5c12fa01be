# A replay that ran out of time gave `ALREADY_SAVED`

**Found by** the independent check, in one run on a loaded machine.

**How it showed.** A home fell silent and the bucket hung. After 8.5 s, two first sendings got `ALREADY_SAVED` for their own commits, although a replay would have written the same bytes. Each was saved once.

**Cause.** Every failure of a replay counted as a replay that differs.

**Fix.** One that cannot finish gives `OUTCOME_UNKNOWN`, with the LSN.

**Test.** `test_a_saved_sale_whose_replay_lacks_its_pages_is_not_called_a_resend`.

**Cost.** Such a till sends its sale once more.
