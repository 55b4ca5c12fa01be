# An attempt's checksum vouched for a commit that was then lost

- **Found by:** an independent test of the core, by a model.
- **How it showed:** Two gRPC attempts shared a turn. The second read the first's commit, and `Head` at its `base` gave its `checksum`, which the manual takes as proof. The node died, and that commit was never saved.
- **Cause:** `base` and `checksum` name the state at the start of the turn, and the attempt saw more.
- **Fix:** Such an attempt has no checksum. Its commit needs none, as it applies only while its turn lives.
- **Test:** `an_attempt_names_no_checksum_but_that_of_the_state_that_it_sees`.
- **Not chosen:** To name the state seen. The commit repeats `base`, and nodes of 0.5 would judge it from the wrong LSN.
- **Cost:** Such an attempt must finish to be sure of its reads.
