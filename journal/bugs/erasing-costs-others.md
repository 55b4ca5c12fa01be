# Erasing cost other shops their history, and tills their outcomes

- **Found by:** a reading of the manual against its promises, by a model.
- **How it showed:** A minute's retention for `shop-7` covered `shop-70`. Taking it back dropped that prefix's earlier period. A sale in doubt got `expired`, so nobody could tell if it was saved.
- **Cause:** Erasing was done with a setting that is meant for something else.
- **Fix:** [`fencepost erase`](../collection-compares.md#why-a-command) names one volume and changes no period. Its pass keeps the head, id and digest of each erased commit. A resend finds its copy among those, or else conflicts, since the pages are no longer known. SQL finds its ids there too.
- **Test:** `erasing_takes_one_volumes_past_from_the_bucket_and_from_memory_and_nothing_else`, `a_commit_that_is_sent_again_after_two_erasures_learns_its_outcome`.
- **Cost:** The pass reads up to 250,000 commits once more. Older ones get no receipt, and a pass by release 0.5 drops them all.
- **Forks and restores** still got `expired`, since they look for their commit by themselves. Their receipts now keep the note that the node wrote, and both look there. One that was never saved gets `expired` as before. Tests: `a_fork_that_is_sent_again_after_an_erasure_learns_its_outcome`, `test_erase_names_a_fork_and_succeeds_only_once_no_object_has_the_row`.
- **Ids** stayed in the receipts as clients had chosen them, and could name a person. Found by reading, and shown by that last test. A receipt now has only a hash of each. As with any means to know an id again, whoever reads the bucket can test a guess.
