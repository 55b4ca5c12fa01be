# `erase --lsn` promised states that an interrupted erasure then dropped

- **Found by:** a review of `fencepost erase` on real processes, by a model.
- **How it showed:** `erase shop`, Ctrl-C, and `erase shop --lsn 5`. The second command succeeded, but LSNs 5 to 9 were gone too.
- **Cause:** An erasure is a record in the bucket, which outlives its command. Of two records the later state wins, and nothing said so.
- **Fix:** The second command is refused, and names the erasure that is under way. It does not lower the record, since a pass may have been decided, and the first command may still be running.
- **Test:** `test_erase_does_not_promise_a_state_that_an_interrupted_one_will_drop`.
- **Cost:** One read.
- **Left:** No command takes an erasure back, and Ctrl-C prints nothing.
