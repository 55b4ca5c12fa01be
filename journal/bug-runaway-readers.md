# Runaway readers keep their volume's places (open, in part)

**Found by** the project's own notes, and shown by an independent test of the guards, by a model.

**How it showed.** Eight `SELECT`s, each one row of thousands of comparisons of 4 MB, ran on for minutes after their answers. Their volume could not be read meanwhile.

**Cause.** SQLite looks for an interruption only at jumps, and these steps neither jump nor allocate.

**Fixed.** A query's instructions times its longest value may be 2³³ at most (`sqlite/lengths.rs`). Long programs are counted by `EXPLAIN`, without the
instructions of `IN` lists, and SQLite's own limit on lengths is lowered while they run. So a row takes seconds, where it could take hours.
Tokens that only read have places and threads of their own, so their queries keep no till's reads waiting.

**Rejected,** by reading. A stand-in for `NOCASE` would leave plain comparisons and `length`. Giving the places back would let one volume collect all threads.

**Open.** One step can still take tens of seconds, such as a `LIKE` with a long pattern on 8 MiB. Eight of them stop their volume's reads by tokens of the same kind for that long.
A statement that writes is not bounded, as it holds no reader's place. A cure needs a change to SQLite, or a process that can be killed.

**Tests.** In `test_sql_shares.py`: `test_a_row_of_many_operations_takes_only_short_values` and `test_reports_of_a_token_that_only_reads_leave_a_till_its_reads`.
`test_a_volume_can_be_read_once_its_runaway_readers_are_answered` is expected to fail.

**Cost.** A query of 10,000 operations refuses values over 850 kB. A long query is listed once before it runs. A node may run twice as many readers. Not measured.
