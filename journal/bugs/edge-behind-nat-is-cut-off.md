# An edge that reached the hubs refused all SQL as cut off

- **Found by:** an independent test of faults, by a model. It was never released.
- **How it showed:** Four of six nodes were behind NAT. One of them lost only the bucket, and the sequencer paused for 0.7 s. That edge then refused every new request, though the shop's home answered it.
- **Cause:** It pinged all members, and counted those that it had never been able to dial as lost.
- **Fix:** It pings only hubs, and is not cut off while one of them answers that it has the bucket.
- **Test:** `a_node_that_never_reached_most_others_is_not_cut_off_by_the_loss_of_its_store`.
- **Cost:** A hub in the same lost zone may take a second more to find that it has no bucket. A cluster's only hub never counts itself cut off.
