# An upload with another's bytes was served as the shop, and backed up

- **Found by:** reading, by a model. An independent test by another model then showed it in 0.5.
- **How it showed:** A wrong copy put one shop's upload over another's. Nodes answered 200 with the wrong shop's pages, and `backup`, its check and `recover` exited with 0. The new test showed that small segments are often as long as each other too.
- **Cause:** A frame's checksum covered nothing that names its object.
- **Fix:** Every frame of an upload or a segment has a label with a checksum of its object's key. It is checked with the frame's checksum, so by reads, merges, `backup` and `verify` alike. To Zstandard it is a skippable frame. So 0.5 reads these objects, and the format's number stays.
- **Options:** A checksum seeded with the key would cost no bytes, but could not be written before `upgrade --finish`. At first a segment had labels only on its index, heads and ledger. A node with those in its cache still served wrong pages.
- **Test:** `an_object_with_the_bytes_of_another_as_long_is_named`, `a_segment_that_is_replaced_under_its_cached_index_gives_no_wrong_page`.
- **Cost:** 17 bytes for each frame, a second checksum when it is written, and one of the key when it is read. A backup seals the log's tail twice, since its name is a hash of its bytes.
- **Left:** Bytes that 0.5 wrote have no label, so only `verify` finds them in a wrong place. Nothing stored says what one such block should hold, and only the hash of a whole upload, of up to 2 GiB, would. `an_upload_of_0_5_with_the_bytes_of_another_gives_no_wrong_page` is expected to fail.
- **On the way:** The longer frames reshuffled the simulator, and in 1 of 2,000 seeds with forks a subscriber missed its 15 s. It was [the known case](../forks.md): with caches of 20 KiB, it read each fork commit through a long line of forks, at up to 2.4 s each. Other changes then reshuffled that seed again. Nothing was fixed, so it can come back.
- **A review of the fix,** by another model, found that a node of 0.5 merges large blocks of the log by copying them, label and all. After a rolling upgrade, new nodes then called a sound shard damaged. Those blocks now have no label (`a_block_that_release_0_5_merges_unread_is_sound_in_any_object`).
- **Those blocks,** then, could still be taken from a twin by a node that had the index cached. Each block of the log now ends with a hash of its volume's name, which 0.5 does not read, and which stays true when it is copied. Reads and merges compare it, and a read checks the LSNs as before (`nor_does_it_give_another_volumes_commit`). That costs 8 bytes for each block.
- **A test was replaced** with that. `a_feed_of_rows_gets_no_first_commit_from_a_window_whose_states_have_expired` slept 10 s for a pass of retention, which in one seed was then in its last step. It now asks as soon as the pass is stored.

## Two attempts for the objects of 0.5

**Reads.** A page read looked up the commit of each upload that it needed, and hashed that whole upload. The test above then passed. On a store with 20-80 ms on the same machine, the first page of an import of 256 MiB took 0.75 s against 0.09 s, and it has to fetch all 256 MiB. Three tests of round trips failed, since this build spared no labelled upload and remembered nothing. With both, each node would still fetch a shop's whole import before its first sale there, and 2 GiB do not cross a usual link within a request's 9 s. It cannot cover an upload whose commit has expired, nor a segment. It was dropped.

**Backups.** Before it stored an object without a label, the backup verified the segment that needs it, and all later ones. That refused a swapped upload and a segment of another history. It was undone after a review by a model:

- It read such data twice: 64 MiB in 55 s for a shop of 32 MiB, against 32 MiB in 28 s, on a link of 10 Mbit/s. At 4 Mbit/s it read 96 MiB in 205 s, against 32 in 68.
- By reading, the young segments that it checks can be merged away while a large object crosses a slow link, in each round. The first backup of an upgraded shop then starts over. The review stopped one of 32 MiB on a link of 2 Mbit/s after 500 s with 68 KiB stored, which took 136 s without the checks.
- It gains little. A backup never reads again an object that it has. For one that it lacks, a refusal keeps the whole shard out, and tells no more than `verify`.

`test_a_backup_takes_no_upload_of_its_that_has_the_bytes_of_another` and `test_nor_a_segment_of_its_from_another_history` show that with the real 0.5, and are expected to fail. Objects that 0.6 wrote are refused by their labels.
