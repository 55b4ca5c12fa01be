# A replay waited for its own lost transaction

- **Found by:** an independent test of the reworked Python driver, by a model.
- **How it showed:** One lost request stopped its till, and every other, for 5 s. So did the death of a node that only passed requests on.
- **Cause:** A silent transaction now keeps its locks for 5 s. The driver dropped its baton without a `ROLLBACK`, so the replay queued behind those locks.
- **Fix:** After a request that may have failed on its way, the driver sends `ROLLBACK` with the old baton, whether or not it then replays. It never does so for a `COMMIT` that is not settled. Any `ROLLBACK` that fails within a second is sent once more, to the next node.
  With a forwarding node killed, the longest pause of the other tills went from 5.0 s to 0.25 s.
- **Limits:** If a transaction's first answer is lost, the driver has no baton, and the locks stay for 5 s. Only a node could end that one, by its id.
- **Test:** `test_a_lost_transaction_is_ended_before_its_replay`, and the two after it.
- **Cost:** One more request after a failure, which waits if the stream's node is frozen. A sale whose node froze took 4.1 and 4.5 s where it had taken 3.1 s, in single runs on a busy machine. With no other node to go to, each try waits for the frozen one twice.
