# One thread could not write to one name in two clusters

**Found by** an independent test of the clients, by a model.

**How it showed.** The second connection got `SQLITE_BUSY`, with no other writer.

**Cause.** The check that a thread does not wait for itself compared names alone.

**Fix.** With other nodes it asks for the turn, and gives up after half a second. Addresses cannot tell two clusters apart, but a free turn does.

**Cost.** On one cluster through other nodes, that `SQLITE_BUSY` comes up to a second later.

**Test.** `test_one_name_in_two_clusters_is_two_volumes` in `crates/sqlite/tests/test_sqlite_other_databases.py`.
