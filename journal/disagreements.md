# Where the manual of 0.3 disagreed with itself

A model that listed the promises found twenty such places. Each was settled by a fix, or by saying what both pages had meant.

| subject | how it stands in 0.4 |
|---|---|
| Commits without the bucket: refused, or only not acknowledged | Refused, unless a put may have left. That one's outcome cannot be known, so calling it refused would be a wrong answer. |
| Every LSN for ever, against retention and skips | History is kept for ever by default. A retention and a skip are the operator's choice, and give `expired` or a recorded gap. |
| The size of volumes in the run at the peak | The README says that they were small, and that the peak was never run in SQL. |
| One object for each commit, against batches | A sequencer writes batches, each with a conditional put. |
| An answer within 10 s, against late answers on short CPU | The promise stands. What misses it is a known issue. |
| A resend "at any time", against SQL's ids | The guarantee is for an id with its base. It now points to SQL's own rule, whose gap is a known issue. |
| `conflict`, against `identical` and against 0.2's upgrade step | Without an id each sending is its own commit, and the guarantee now says what follows. The step is about commits that 0.1 stored. |
| Exit code 1, against a script that stops halfway | The table names a script's earlier transactions. |
| "Nothing is saved", against `ALREADY_SAVED` | The sentence names both codes. |
| A framework's failed transaction "has saved nothing" | That is said of `database is locked` alone. |
| A refusal changes nothing, against `outcome_unknown` | That code is no refusal. A save that gets `expired` stores its cursors on purpose, to hold what history is left, and is past no limit. |
| A missing object is `damaged`, against the newest slots | The promise stands, and the gap is a known issue. |
| A commit never goes early, against a clock that is ahead | Fixed: retention goes by the bucket's clock. |
| Turns only for writers, against a reader's 100 ms | A reader cannot ask for a turn, and gets that one only after a conflict. |
| Short-lived tokens, against one for a year | Fixed: a token can be revoked. |
| No request exhausts memory, against "no hard limit" | Fixed for requests. The manual names the two things that no budget counts. |
| Which writes Python checks | The manual names them. |
| "Start again from a snapshot", against cursors that never go back | The page says how: leave the cursor out, take another consumer, or skip. |
| Every answer was checked, against unchecked volumes | The page excepts the volumes that it calls unchecked. |
| MinIO is safe, against its `If-Match` on a missing key | It is called safe only with one server and one drive, as tested. Nodes never delete an object that they replace by `If-Match`. |
