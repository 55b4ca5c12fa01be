# Python's `settle()` failed once its client was closed

**Found by.** An independent test of the clients, by a model.

**How it showed.** Outside the client's `with` block, it raised gRPC's `ValueError`. The error also could not be
pickled.

**Cause.** It used the client's connections, through a closure.

**Fix.** It opens connections of its own. A pickled error keeps its id, and leaves `settle` behind.

**Test.** `tests/commands/test_live_files.py`: `test_an_unknown_outcome_outlives_its_client`.

**Cost.** One new connection for each call of `settle()`.
