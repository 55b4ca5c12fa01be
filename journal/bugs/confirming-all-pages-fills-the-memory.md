# Confirming all pages filled the client's memory

**Found by** accident, in a new test of Rust's attempts.

**How it showed.** `attempt.confirm(PageSet::all(), ..)` had not returned after 90 s, and its process had 27 GB.

**Cause.** That set is one run of 2^32 numbers, and the message lists each page by itself.

**Fix.** The list ends one page past the largest volume. It is then 1.5 MB.

**Test.** `nor_does_the_attempt_after_a_conflict` confirms that set.
