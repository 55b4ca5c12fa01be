# The DB-API driver could not settle a `COMMIT` while its node stayed frozen

**Found by.** The driver's author, a model, with a new test of frozen nodes. The test under load had missed it, since each of its faults ended after a few seconds.

**How it showed.** `commit()` raised `OutcomeUnknown` after its timeout, though the other nodes worked.

**Cause.** It sent `COMMIT` again with the first baton. For that a node only asks the stream's holder, and says "unknown" if that is silent. The baton that comes with this refusal is the one that makes a node cancel the transaction, and give a verdict.

**Fix.** Each sending uses the last baton that it was given.

**Test.** `python/tests/test_dbapi_faults.py`: `test_a_commit_is_settled_while_its_node_stays_frozen`. In the long form of the test under load, a fault now lasts until every till has gone on.

**Cost.** None.
