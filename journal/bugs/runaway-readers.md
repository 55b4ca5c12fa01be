# Runaway readers keep their volume's places

**Found by** the project's own notes, and shown by an independent test of the guards, by a model.

**How it showed.** Eight `SELECT`s, each one row of thousands of comparisons of 4 MB, ran on for minutes after their answers. Their volume could not be read meanwhile.

**Cause.** SQLite looks for an interruption only at jumps, and these steps neither jump nor allocate.

**First fix.** A query's instructions times its longest value may be 2³³ at most (`sqlite/lengths.rs`). Long programs are counted by `EXPLAIN`, without the
instructions of `IN` lists, and SQLite's own limit on lengths is lowered while they run. So a row takes seconds, where it could take hours.
Tokens that only read have places and threads of their own, so their queries keep no till's reads waiting.

**Rejected,** by reading. A stand-in for `NOCASE` would leave plain comparisons and `length`. Giving the places back would let one volume collect all threads.

**Second fix.** One `LIKE` on 8 MiB could still take tens of seconds. The node now [builds its own SQLite](install-lacks-math-functions.md), with four small edits:
it looks for the watchdog's sign before each instruction, and at each position of a match. A stand-in for `LIKE` would have lost the use of indexes, and a lower limit would refuse quick matches.
What remains is one call of a function such as `trim`, which its limit keeps to about a second.

**Tests.** In `test_sql_shares.py`: `test_a_row_of_many_operations_takes_only_short_values`, `test_reports_of_a_token_that_only_reads_leave_a_till_its_reads` and
`test_a_volume_can_be_read_once_its_runaway_readers_are_answered`.

**Cost.** A query of 10,000 operations refuses values over 850 kB. A long query is listed once before it runs. A node may run twice as many readers. Each instruction reads one more integer. Not measured.
