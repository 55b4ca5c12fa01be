# A stall left a node over its memory (fixed)

- **How it showed:** A node with `--memory 1GiB` passed that after its hub had been paused for 3 s, with a sale waiting in each of 1,000 shops. It stayed there.
- **Cause:** All turns came at once, and each shop asked for a thread. The pool grew towards 512 and never shrank. The allocator keeps about 2 MiB for a thread.
- **Fix:** A sale [needs no thread](../sale-in-sql.md#one-thread). The pools for long writers and for prefetch runs each have one thread for every 3 MiB of the budget for SQL, which is 32 on that node. Its peak was then 255 MiB.
- **Cost:** On a small node, 32 long writers keep further long or interactive ones waiting.
- **What is left:** Readers' threads are bounded only by the 128 that may run at once. Idle threads [now end](threads-of-sql-never-end.md).
- **Test:** `test_sales_that_have_waited_out_a_stall_take_few_threads`. Without the fix the node had 152.
