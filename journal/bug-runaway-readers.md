# Runaway readers keep their volume's places (open)

**Found by** the project's own notes, and shown by an independent test of the guards, by a model.

**How it showed.** Eight `SELECT`s, each one row of thousands of comparisons of 4 MB, ran on for minutes after their answers. Their volume could not be read meanwhile.

**Cause.** SQLite looks for an interruption only at jumps, and these steps neither jump nor allocate.

**Rejected,** by reading. A stand-in for `NOCASE` would leave plain comparisons and `length`. Giving the places back would let one volume collect all threads. A limit on
a program's length times its values' size would refuse ordinary long `IN` lists. A cure needs a change to SQLite, or a process that can be killed.

**Test.** `test_a_volume_can_be_read_once_its_runaway_readers_are_answered` is expected to fail.
