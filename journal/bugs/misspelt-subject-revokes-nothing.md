# Revoking a misspelt subject succeeded, and revoked nothing

- **Found by:** a review of the manual, and then an independent test, both by models.
- **How it showed:** `token --revoke-subject till-72` exited with 0, and the stolen token of `till-7-2` went on writing.
- **Cause:** Nothing recorded which subjects had tokens.
- **Fix:** Issuing a token creates an object under `subjects/`. The revocation fails if its subject has none. It revokes first, so that a stolen token of an earlier release still ends.
- **Not taken:** Putting the subjects into `revoked`. Every node reads that list every few seconds, and a chain has a subject for each till.
- **Test:** `test_a_misspelt_subject_is_not_called_revoked`.
- **Cost:** One put for each token with a subject, and a new prefix in a policy that lists keys. A right revocation of a subject that has had no token since the upgrade, or since a recovery, takes effect but exits with 1.
