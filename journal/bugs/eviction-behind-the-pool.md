# A busy node dropped its new pages, and never recovered

**Found** by [the worst day](../worst-day.md#why-the-day-did-not-recover), where the loss of a zone left the cluster saving an eighth of its sales, even after the zone was back. Release 0.6 evicts in the same way. No answer was wrong.

Eviction was one task in the pool. Each of its writes woke a thread and then a task, and mostly carried one page. On full cores it fell behind, while pages that were read from the disk filled memory to its limit.
A new page, or one that had just been fetched, then found no room and was dropped. So the shop's next sale fetched it from the bucket, which kept the cores full.

**Fix.** Eviction has a thread of its own, and the disk's threads take their calls from a queue. Pages from the disk leave the last 2% of memory to those that have no other copy. A page leaves memory only once it is written.

**Tests.** `pages_that_the_disk_lacks_stay_in_memory_while_eviction_is_behind` in the simulator, and `upkeep_goes_on_while_the_pool_is_busy`. The disk's queue has no test of its own.
