# Sales on healthy nodes wait for seconds in a partition (open)

- **Found by:** a run on 400 machines, where a tenth were cut off.
- **How it shows:** In the simulator, on 100 nodes with hubs of 30 MB/s, the longest sale on a healthy node takes 8.7 s. None fails. On 40 nodes it is at most 2.1 s with hubs of 15 MB/s or more,
  and 9.6 s with hubs of 4 MB/s that are nearly full before the fault.
- **Cause, as far as known:** The long waits are on the volume whose sales all write one page. It falls behind in the takeover, or when cold nodes fill a hub's link, and has little capacity to spare.
  In the small run its backlog shrinks steadily, before the partition heals. That this was the cause on real machines is not shown.
- **Fix:** None. One other suspect, a reader that answers pings, [is fixed](bug-node-without-bucket-holds-up-others.md).
- **Test:** `partition_with_nearly_full_hubs`, which is expected to fail.
