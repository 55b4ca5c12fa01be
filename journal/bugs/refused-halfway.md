# Transactions that had begun were refused halfway

- **Found by:** an independent test of a node's limits, by a model.
- **How it showed:** 2,000 distant tills sold through one node, which has places for 1,024 open transactions. 18 to 22% of the sales that had begun were refused at a later statement, after that had run.
- **Cause:** The places were counted from the table of streams that wait for their clients. A stream left that table while its request ran, so a newcomer took its place, and it was then judged as a newcomer itself. Each judgement passed over all streams up to six times, under the table's lock.
- **Fix:** A stream takes its place before its first statement runs, and keeps it to its end. Counters replace the passes. A later request is refused memory only if it grows, and first requests leave a quarter of that memory for such growth. See [the design](../whole-transactions.md).
- **Test:** `test_a_transaction_keeps_its_place_while_its_request_runs`. In the case above, none of 12,727 sales was refused halfway.
- **Cost:** Idle transactions can fill only three quarters of the memory that they could, unless they grow.
