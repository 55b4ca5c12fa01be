# A volume's URI was taken for a local file's name

**Found by** a review of the known faults, by a model.

**How it showed.** Without `SQLITE_USE_URI=1`, better-sqlite3 committed to a file called `file:shop?vfs=fencepost`.

**Cause.** With URIs off, the name goes to the default VFS.

**Fix.** Once loaded, the extension makes that VFS refuse such a name. The recipe for the shell now stops if `.open` has failed.

**Cost.** No local file can have such a name.

**Test.** `python/tests/test_frameworks.py`.
