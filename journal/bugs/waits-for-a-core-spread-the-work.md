# Waits for a core spread the work over more threads

- **Found by:** a developer, from the threads' waits on the worst day.
- **How it showed:** On a full machine, side loops waited for a core two thirds as long as they ran, and the nodes took more CPU for the same sales.
- **Cause:** A loop's load, and whether a volume's runs fit a loop, went by the clock. So a wait for a core moved work to further threads, which have cold caches and wait for cores too.
- **Fix:** Both go by the thread's CPU time. [The entry on a sale's cost](../cost-of-a-sale.md#what-was-changed) has the figures.
- **Tests:** `a_loop_that_waits_for_a_core_is_busy_but_has_little_load` and `a_wait_for_a_core_does_not_make_work_unfit_for_the_loop`.
