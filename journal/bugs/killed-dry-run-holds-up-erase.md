# The fork of a killed dry run held `erase` up

- **Found by:** a review of the known issues, by a model.
- **How it showed:** `erase` refused the shop until somebody deleted the fork by hand.
- **Cause:** The command had only the bucket, and so could delete no volume.
- **Fix:** It deletes the fork through a node, as each `migrate` does. A dry run that is still alive starts again.
- **Test:** `test_it_deletes_the_fork_of_a_killed_dry_run`.
- **Cost:** None. Nodes [still delete no such fork by themselves](interrupted-dry-run-leaves-live-copies.md).
