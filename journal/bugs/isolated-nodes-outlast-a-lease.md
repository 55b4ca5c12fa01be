# Workers lost their volumes on over seven nodes that reach nobody (partly open)

- **Found by:** a model, as what [three earlier fixes](workers-starve.md) left.
- **How it showed:** With eight such nodes, live workers' shares kept changing, and commits came twice.
- **Cause:** Those nodes write the consumer in a circle, one a second, and a lease lasts 10 s.
- **Fix:** A node whose saves have waited 5 s writes at once. The second between writes is kept only for stores that refuse quicker ones, and S3 is not among them.
- **Tests:** `workers_keep_their_shares_through_many_nodes_that_reach_nobody`, which was expected to fail, and the next in `turns.rs`. Both run 8 to 64 nodes.
- **Not chosen:** A lease that grows with the circle. With 64 nodes, cursors would be saved once a minute, and most heartbeats would run out of time.
- **What is left:** A store that refuses a second write within a second, as R2 does by its documents. On a mock of that, shares changed with three, four and six such nodes before the fix, and with three to six after it.
  We tried to have a node keep its turn once the store has refused it. That gave the old figures again, so it was not kept. `so_they_do_on_a_store_that_takes_one_write_a_second` is expected to fail.
- **Cost:** Such a consumer gets about one write in 6 s from each of those nodes, and lost races beside them.
