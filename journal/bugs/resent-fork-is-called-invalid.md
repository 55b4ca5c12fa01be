# A fork that was sent again was called invalid

- **Found by:** an independent test of the core, by a model.
- **How it showed:** A fork of the head was sent again while the first sending ran, and the parent committed between. The fork was saved, and the unchanged resend got 400.
- **Cause:** Each sending looked the head up for itself, so the sequencer saw one id with two contents.
- **Fix:** After that refusal the node compares the request with the commit that follows the base, as for a late resend.
- **Test:** `two_sendings_of_a_fork_of_the_head_get_one_lsn_although_the_parent_sells_between`.
- **Cost:** None.
