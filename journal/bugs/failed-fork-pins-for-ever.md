# A fork that failed pinned its parent for ever

- **Found by:** two independent tests, of history and of backups, by models.
- **How it showed:** A fork got 503, or Ctrl-C, after its pin was stored. There was no volume to delete, and the pin kept an erased customer.
- **Cause:** A pin went only once the child's history had passed its LSN, and this child had none.
- **Fix:** If such a pin keeps an expired state, a node commits a deletion at that LSN. The fork can then never be saved, and the old rule frees the pin. [Other fences](../collection-compares.md#what-makes-a-delete-safe) do not hold beside release 0.5.
- **Test:** `a_fork_that_failed_leaves_no_pin`, which was expected to fail, and `a_failed_forks_pin_goes_only_once_its_commit_can_never_be_saved`.
- **Cost:** The name then has a commit that no client sent. The simulator's audit allows just that one, on the base of a fork that was sent.
