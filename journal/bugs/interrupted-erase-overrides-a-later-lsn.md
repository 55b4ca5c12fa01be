# `erase --lsn` promised states that an interrupted erasure then dropped

- **Found by:** a review of `fencepost erase` on real processes, by a model.
- **How it showed:** `erase shop`, Ctrl-C, and `erase shop --lsn 5`. The second command succeeded, but LSNs 5 to 9 were gone too.
- **Cause:** An erasure is a record in the bucket, which outlives its command. Of two records the later state wins, and nothing said so.
- **Fix:** The second command is refused, and names the erasure that is under way. It does not lower the record, since a pass may have been decided, and the first command may still be running.
- **Test:** `test_erase_does_not_promise_a_state_that_an_interrupted_one_will_drop`.
- **Cost:** One read.
- **Since then:** Ctrl-C and SIGTERM say that the nodes may go on, which that test checks. That they do is no bug. A pass may be decided at any moment, so no way back could be promised, and half an erasure serves nobody.
