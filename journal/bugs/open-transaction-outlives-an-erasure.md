# An open transaction outlives an erasure in the extension, and on a node of 0.7 (open)

- **Found by:** an independent test of the reworked `erase`, by a model.
- **How it showed:** After `erase` had succeeded, a transaction that had read the customer before gave the row again.
- **Cause:** Its pages are in memory. The extension does not ask a node for those again, and a node of 0.7 lacks [the check of erased states](node-serves-an-erased-state.md).
- **Not fixed:** Nothing was tried. Release 0.7 cannot be changed, and SQLite serves a till's transaction from its own cache, without calling the extension. The manual and the known issues now state both exceptions.
- **Test:** None yet, as it needs a whole erasure, which takes a minute.
