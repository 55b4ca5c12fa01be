# An open offer kept a stopping node from handing over to its standby

- **Found by:** a review, by a model, from reading. It came with [offers that stay open](hand-over-keeps-failing.md), and no release has it.
- **How it showed:** In the simulator, a hub froze while it read the log of a lane that it had been offered. The sequencer was then stopped, waited 2 s for that hub, and left the lane to a takeover.
- **Cause:** A lane had room for one offer.
- **Fix:** A stopping node also makes an offer to its standby, and the first that is ready gets the lane. The other finds no fence with its nonce, and gives up.
- **Test:** `a_stopping_node_hands_over_to_its_standby_although_another_offer_is_open`.
- **Cost:** Two nodes may read the log.
