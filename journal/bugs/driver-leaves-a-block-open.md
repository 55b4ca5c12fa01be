# A block of the DB-API driver stayed open, or was undone in silence

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** A signal's handler raised as a `with` block ended, and 5 of 5 later lone writes returned well and were lost. A loop left a generator that had yielded inside a block, and its three writes were rolled back with no error.
- **Cause:** The driver had its own code for blocks, without what [`fencepost.connect` had learnt](signal-leaves-a-block-open.md).
- **Fix:** Both use `_blocks.py`. A lone write keeps its transaction in a local variable, so no exception can leave it on the connection.
- **Test:** `python/tests/test_connect_and_dbapi.py` runs one table on both drivers, and raises an exception at each step in turn.
- **Cost:** With `autocommit`, a write from outside an open block's `with` statement raises. So does one after `__enter__` was called by hand.
