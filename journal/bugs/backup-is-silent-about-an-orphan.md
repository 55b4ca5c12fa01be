# A backup said nothing of a fork that could not be read

- **Found by:** a reading of the project's own records, by a model.
- **How it showed:** A salvage had lost a compacted fork's parent state, and the parent had reused the LSN. `backup` and `recover` exited with 0.
- **Cause:** Within one round, a parent was compared only by its LSN.
- **Fix:** Each thorough round compares the checksums, and names such a fork as damage. It holds no shard back, or one dead fork would stop the backup of every shop. `recover` warns of it.
- **Test:** `a_fork_that_cannot_be_read_is_named_and_holds_no_other_volume_back`.
- **Cost:** One lookup for each fork, once a minute. The backup fails, and expires nothing, until the fork is erased.
