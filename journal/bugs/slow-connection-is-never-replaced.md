# A node no longer replaced one slow connection to the bucket

- **Found by:** an independent test under faults, before any release had the bug, by a model.
- **How it showed:** With one put at 300 KB/s and all others fast, an import of 16 MiB took 25 s, against 10.6 s with 0.5.
- **Cause:** Since transfers fail only when they stop moving, each 64 KiB of progress also put off the second copy.
- **Fix:** A node sends one copy when the call is overdue by its start, if a connection is free. A command does not, as its whole link may be thin.
- **Test:** `a_node_sends_a_copy_beside_one_slow_connection`.
- **Cost:** A node whose whole link is slow may send a large body twice, within its budget for repeats, as in 0.5.
