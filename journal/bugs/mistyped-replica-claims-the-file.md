# A mistyped volume claimed a replica's file

- **Found by:** a trial of the commands as an operator, by a model.
- **How it showed:** After `replica shop7 shop.db` had failed, the right command was told "it is a replica of shop7".
- **Cause:** The file is opened before a node is asked, so that it recovers from a crash without the network. That records the volume's name.
- **Fix:** A name counts only together with a state of that volume. Content that nothing accounts for is saved aside, as before.
- **Test:** `test_a_mistyped_volume_does_not_claim_the_file`.
- **Cost:** None.
