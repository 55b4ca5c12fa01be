# A lost sale's resend was told that it was saved

**Found by** an independent review, 40 minutes after 9578a984 brought it in. No release had it.

**How it showed.** A sale was lost in a takeover, and another till's equal sale took its LSN. The first sale's resend still held a turn on the lost tip, and got `ALREADY_SAVED`. Real nodes did that in both of two runs.

**Cause.** To spare a resend a round trip, a node called an unsaved commit saved if its replica had the same LSN and checksum. A checksum covers pages, not ids. That is [the same mistake](id-applies-twice-on-a-twin-state.md) again.

**Fix.** The short cut is gone. Only the sequencer says what became of such a commit.

**Test.** `an_unsaved_id_does_not_count_as_saved_because_another_sale_reached_its_state`. **Cost.** A resend that meets its first sending in the tip waits for the sequencer, and runs again. Not measured.
