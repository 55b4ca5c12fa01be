# An upgrade missed a running node, and waited for one that was gone

- **Found by:** an independent test of upgrades and keys, by a model.
- **How it showed:** Of two nodes with one address, only one was upgraded. `upgrade --finish` succeeded, and the other exited. And a node that had once crashed was listed again after it had stopped cleanly, so `--finish` failed.
- **Cause:** The newest mark at an address was taken to replace all others there, for as long as it existed.
- **Fix:** Every mark counts, unless its release cannot read the store any more. A node notes its mark in its `--cache-dir`, under a lock, and its next start at the same address deletes that mark.
- **Test:** `test_an_upgrade_waits_for_each_of_two_nodes_with_one_address` and `test_a_node_that_once_crashed_leaves_nothing_behind_when_it_stops`.
- **Rejected:** Deleting all marks of an address at a start, which would hide the other node for good.
- **Cost:** A node that crashed and came back without its disk, or that crashed as 0.5, stays listed with that release. An upgrade to a later format then needs `--gone`.

## One old crash blocked every erasure

- **Found by:** an independent test of the operator's commands, by a model.
- **How it showed:** A node had once crashed as 0.5. After its upgrade, each `erase` called it a node of 0.5, and needed `--gone` with a live address.
- **Cause:** Release 0.5 notes no marks on its disk, and `--gone` was only a filter.
- **Fix:** `erase --gone` and `upgrade --finish --gone` replace the content of other releases' marks at that address with a line of text. The key stays, so a node that lives after all is still a peer. A node of 0.5 that starts there later has a new mark, and counts.
- **Why it must be named once:** The bucket looks the same if a second node of 0.5 is running at that address.
- **Test:** `test_erase_waits_for_the_upgrade_and_a_crashed_node_of_its_is_named_as_gone_once`.
- **Cost:** A node that is named by mistake stays off the list until it restarts.
