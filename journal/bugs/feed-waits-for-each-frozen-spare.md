# A running feed waited for each frozen spare in turn

- **Found by:** an independent review, by a model, as a worker that once took 12 s past two frozen nodes, against 6 s on 0.5.
- **How it showed:** With its node frozen, and the spare that it tries first, `follow` went on after 11 s, and otherwise after 5 s. Release 0.5 does the same, so the two runs had probably met different spares. Three frozen spares can use up a short timeout.
- **Cause:** A Rust feed's start passes over a spare that is slow to connect, but its reconnection did not.
- **Fix:** It now chooses its node in the same way.
- **Test:** `a_feed_goes_on_although_its_node_was_lost_with_most_of_its_spares`, which failed before.
- **What is left:** Python's client tries its nodes strictly in turn, and never gives a feed up.
- **Cost:** A client with three or more nodes opens a session with the spare that its feeds move to.
