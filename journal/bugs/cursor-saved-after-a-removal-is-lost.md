# A cursor's save was acknowledged, and nothing was stored

**Found by** an independent review of the design, by a model.

**How it showed.** An operator removed a consumer, and then saved an older cursor. The save got 200, and the consumer had no cursor.

**Cause.** Saves joined a batch after its read. If they changed nothing in that old value there was no write, so no compare-and-swap found the read stale. A skip or a start at the heads could be misjudged in the same way.

**Fix.** A save joins a batch only once that is known to write. Otherwise it begins the next batch, which reads anew.

**Rejected.** Closing the batch before its read. A save that came during the read would then wait a second longer.

**Test.** `a_save_is_not_judged_by_a_read_from_before_it_came`. Its first form delayed the read for so long that the store repeated it, which hid the race.

**Cost.** One more read, if a save comes while another that changes nothing is reading.
