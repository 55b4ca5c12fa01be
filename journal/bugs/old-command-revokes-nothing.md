# A command of 0.4 reported a revocation that new nodes ignored

- **Found by:** an independent test of upgrades and keys, by a model.
- **How it showed:** On an upgraded cluster, `token --revoke` of 0.4 exited with 0, and the token, which had a subject, still ran `DELETE` 15 s later.
- **Cause:** Old commands check only the version of `identity`. 0.5 left that at 4, even after `upgrade --finish`. The old command stored the claims without the subject, so they matched no token.
- **Fix:** Once the first lane's manifest has a new format, a node seals `identity` again. So does each command that changes a setting or issues a token, for a cluster that still runs 0.5.
- **Test:** `a_bucket_that_new_nodes_have_taken_over_is_closed_to_old_commands`.
- **Rejected:** Sealing it when a node starts. One new node that is started by mistake beside old ones would then fail their `/readyz`.
- **Cost:** One more read at a node's start and in those commands. What an old command has revoked since the upgrade must be revoked again.
