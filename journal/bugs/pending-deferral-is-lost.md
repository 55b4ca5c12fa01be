# A pending `defer_foreign_keys` was lost

**Found by** a comparison of random SQL with a local file, by a model.

**How it showed.** A transaction failed on a foreign key, although the pragma had come before its `BEGIN`.

**Cause.** Any read outside a transaction ends the deferral. The node reads a header or a schema by itself, when a stream comes to another connection or another writer has changed the schema.

**Fix.** The setting is put back after those reads. Of 1,000 random sequences over three nodes, 16 differed from a local database before, and none does now.

**Test.** `test_a_deferral_outlasts_the_nodes_own_read_of_a_new_schema`.

**Cost.** After a pragma, a request's statements outside a transaction each prepare one or two more. Not measured.
