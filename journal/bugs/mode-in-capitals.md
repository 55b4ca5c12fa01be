# `Mode=ro` opened a volume for writing

**Found by** an independent test of the clients, by a model.

**How it showed.** The URI was accepted, and writes were committed.

**Cause.** The extension folded the key's case and left it to SQLite, which does not.

**Fix.** SQLite's own parameters are known only in lower case, so this one is refused.

**Cost.** None.

**Test.** The last in `crates/sqlite/tests/test_sqlite_settings.py`.
