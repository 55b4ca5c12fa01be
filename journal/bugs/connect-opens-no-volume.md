# `fencepost.connect` dropped a keyword, or opened no volume

**Found by** an independent test of the clients, by a model.

**How it showed.** With `isolation_level=None` every write was lost at close. With an empty name, commits went to a temporary file.

**Cause.** Every parameter that was `None` was left out of the URI. SQLite opens an empty name, `:memory:` and `mode=memory` before any VFS sees them.

**Fix.** `connect` takes `isolation_level`, and `sqlite_uri` refuses those three.

**Cost.** None.

**Test.** The first two in `python/tests/test_connect_paths.py`.
