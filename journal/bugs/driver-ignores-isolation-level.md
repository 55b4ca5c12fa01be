# The DB-API driver ignored `isolation_level`

**Found by.** An independent test of the Python driver, by a model.

**How it showed.** A program from `sqlite3` set `db.isolation_level = None`, which there means that each statement commits. Here none did, and `close()` rolled all of them back.

**Cause.** A Python object takes any attribute.

**Fix.** The connection has `__slots__`, so any setting that it lacks raises `AttributeError`.

**Test.** `python/tests/test_dbapi.py`: `test_a_setting_of_sqlite3_is_refused_and_not_ignored`.

**Cost.** None.
