# `fencepost dev` passed another node's settings on

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** With `FENCEPOST_NO_LANES` in the shell, no node of the cluster took a lane.
- **Cause:** Its nodes inherit the environment.
- **Fix:** `FENCEPOST_NO_LANES` and `FENCEPOST_ADVERTISE` are left out, as the `AWS_` variables are.
- **Test:** `dev_outlives_a_node_keeps_its_data_and_leaves_no_process`.
- **Cost:** None.
