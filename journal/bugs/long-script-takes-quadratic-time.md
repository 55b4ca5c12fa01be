# A long script took quadratic time

**Found by** a model, while fixing `migrate`.

**How it showed.** A `sequence` of many short statements failed at the limit of 5 s.

**Cause.** For each statement, the node searched the rest of the text for a NUL, and SQLite copied it, as it did not end with one.

**Fix.** The text is searched once, and copied once with a NUL at its end.

**Test.** `test_a_long_script_takes_time_in_proportion`. **Cost.** None. The limit of 8 MiB is now on each statement of a script, as the manual says.
