# A crowd on one row stalled every shop of its node

- **Found by:** an independent test of a node's limits, by a model.
- **How it showed:** 1,500 tills each read and then changed one row. Another shop on that node saved 4 to 23% of its usual sales, answers took up to 20 s, and the node left its lane.
- **Cause:** Nothing bounded the transactions that wait for a lock, and the scheduler's work for each grew with their number. A shop that saves 18 sales a second had begun over a minute's worth.
- **Fix:** [A line](../whole-transactions.md) in front of each volume lets only about a second's worth begin, and at least 64. The others wait outside the scheduler, or are refused before anything has run.
- **Tests:** those of `sql/src/streams/line.rs`. In the case above, the other shop now saved 102% of its usual sales, and the slowest answer took 5.3 s.
- **Cost:** Once 64 transactions of one kind wait in a shop, a new one of that kind waits too, even if it wants other rows.
