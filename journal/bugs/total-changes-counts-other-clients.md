# `total_changes()` counted other clients' rows

**Found by** an earlier outside check. The manual had been changed to say so.

**Cause.** Streams take turns on one connection, whose count SQLite cannot set.

**Fix.** A stand-in adds the difference to the stream's own count, which travels at the end of the baton. A baton of the last release opens with 0.

**Test.** `test_total_changes_counts_a_streams_own_on_any_node`. **Cost.** A byte or so in each baton.
