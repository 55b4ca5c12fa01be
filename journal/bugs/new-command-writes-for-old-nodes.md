# A new command wrote what the running nodes of 0.4 could not read

- **Found by:** an independent test of upgrades and keys, by a model.
- **How it showed:** `token --revoke` exited with 0, the token went on committing, and an old node that restarted waited for ever.
- **Cause:** This release writes format 5 at least, and its commands never asked whose bucket they had opened. `retention`, `lanes`, `token --rotate` and the first token wrote likewise, and `upgrade` said that the cluster wrote format 5.
- **Fix:** They all open the bucket by `open_to_change`. It refuses while both `identity` and the first lane's manifest are older than format 5.
- **Test:** `no_command_writes_what_the_nodes_of_an_old_release_cannot_read`.
- **Rejected:** Going by `identity` alone, which 0.5 left at 4. Going by the marks under `nodes/`, which 0.3 lacks and a killed node leaves behind.
- **Cost:** Until the nodes are upgraded, those changes need the old command.
