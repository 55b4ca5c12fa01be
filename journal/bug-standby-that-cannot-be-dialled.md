# A node that cannot be dialled can become a standby (open)

- **Found by:** the project's own work on wrong addresses.
- **How it shows:** When the sequencer dies, such a standby takes the lane, and other nodes reach it only through the bucket until the lane moves again. Nothing is lost.
- **Cause:** A sequencer chooses its standby among the nodes that have dialled it, and never dials back.
- **Fix:** None was tried. Starting such a node with `--no-lanes` avoids it.
- **Test:** `a_lane_goes_to_a_standby_that_can_be_dialled`, which is expected to fail.
