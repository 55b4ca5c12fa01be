# A pooled connection kept an earlier database's format

**Found by** independent tests of SQL and of the operator's tools, by a model.

**How it showed.** After an import in another encoding, every write failed for as long as tills kept trying. A shop that was deleted and made again
got the old one's encoding and `auto_vacuum`.

**Cause.** SQLite settles those, and the reserved bytes, once for a connection. The node only had it forget the schema.

**Fix.** A connection moves only between states of one `Format`, where an empty volume has SQLite's default. Otherwise the request runs on a new
connection, and an open transaction fails with `SQLITE_BUSY`.

**Test.** `test_sql_connections.py`. **Cost.** The first requests after such a change start twice. Not measured.
