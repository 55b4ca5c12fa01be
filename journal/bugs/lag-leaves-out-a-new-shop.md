# A stopped consumer's lag left out the shops that opened meanwhile

- **Found by:** a review of the manual's warnings, by a model.
- **How it showed:** A commit waited for a consumer of `shop-`, and its lag was 0.
- **Cause:** The bucket knew only a consumer's cursors, and not what it follows.
- **Fix:** A node stores the prefix when a feed first names it together with the consumer. A measurement lists the volumes, and counts each one without a cursor from LSN 0.
- **Options:** A prefix in each save would have needed every client to change, those on plain HTTP included. Keeping only the last prefix would hide lag where two programs share a name, so they add up, as cursors do.
  A listing for each prefix could mean thousands, so there is one, of what all prefixes have in common.
- **The sink** follows from its target's cursors and names no consumer. It opens one feed with an empty share to store its prefix.
- **Test:** `a_consumers_lag_counts_the_shops_that_open_while_it_is_stopped`.
- **Cost:** One write when a consumer first follows a prefix, which delays its first save by a second. One listing of volumes for each measurement.
- **Left:** A volume that is made and deleted while the consumer is stopped is in no listing, and does not count. A volume without a cursor does not hold retention back; the feed then says `expired`.
