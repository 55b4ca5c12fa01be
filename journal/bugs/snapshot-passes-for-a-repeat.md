# A snapshot's rows passed for repeats

**Found by** an independent test, by a model.

**How it showed.** `sink --snapshot` posted a new shop's first two commits, and was killed before it had saved a cursor. Its next run sent a snapshot at LSN 2.
The manual said to drop each row whose LSN and place are not past the last. So a reader dropped the snapshot's first row, and took the second for new.

**Cause.** A commit and a snapshot at its LSN both number their rows from 1.

**Fix.** The rule now compares `source.snapshot` between the two numbers. The messages are unchanged, so it has no test.

| option | why not |
|---|---|
| Start afresh at any snapshot's first row | A frozen worker can send that row late, and would empty a copy that is complete. |
| Number a snapshot's rows after its commit's | It would have to decode that commit, which may have expired. |

**Still open, by reading.** A snapshot without rows has no message. So if a shop is emptied between the crash and the next run, a reader keeps the rows that it got before.
That is [fixed since](empty-snapshot-leaves-rows.md).
