# Two rotations at once failed open sales

- **Found by:** an independent test of the operator's commands, by a model.
- **How it showed:** For up to 5 s, a transaction whose next request went to another node got "the baton is not from this store".
- **Cause:** A command waited until the nodes knew the secret that it had read at its start, but then built on whatever was stored. Nodes sealed with a secret that others lacked.
- **Fix:** `--rotate` and `--retire` change only the secret that they have waited for. Otherwise they wait again.
- **Test:** `no_command_builds_on_a_secret_that_a_rival_has_just_made`.
- **Cost:** The second command takes 10 s longer.
