# `verify` failed on a mended shard that had a fork

- **Found by:** an independent test of the record of requests, by a model.
- **How it showed:** A lost object had been put back, and the shard's newest commits were still in quarantine. One of them had a fork. `verify` said each time that the parent had changed since it was read.
- **Cause:** The checks of the shops' databases built each volume from the segments and the slots, and left the quarantine out. `erase` shares that code.
- **Fix:** They read the quarantine too.
- **Test:** `test_verify_reads_a_forks_parent_from_the_quarantine`.
- **Cost:** None.
