# A dry run could pass on an empty volume, and a hangup left its forks

- **Found by:** a review of [the earlier fix](interrupted-dry-run-leaves-live-copies.md), by a model.
- **How it showed:** Another `migrate` deleted the fork of a dry run with `--volume`. The scripts then ran on an empty volume, where a failing one could pass. And SIGHUP left live forks.
- **Cause:** Nothing checked that the fork had lasted. Only two signals were caught.
- **Fix:** A dry run looks for a deletion in its fork's log, and starts again if there is one. It goes on after SIGHUP, since stopping would have defeated `nohup`. Nothing can catch SIGKILL, so `fencepost erase` refuses while such a fork exists, and names it.
- **Test:** `test_a_dry_run_that_is_disturbed_still_tries_the_real_rows`.
- **Cost:** Two more requests for each volume.
