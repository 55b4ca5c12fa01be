# libSQL's Python client rounds long integers

**Found by** a model that read the manual for bugs that stood there as limits.

**How it shows.** The parameter 2⁵³ + 1 is stored as 2⁵³. Any integer past 32 bits becomes a real, unless its column converts it back.

**Cause.** `libsql` 0.1.11 turns it into a double before it chooses where to send it. On `:memory:`, `SELECT ?, typeof(?)` gives `9007199254740992.0` and `real`.

**No fix is possible here.** The request is byte for byte that of a program which gave the double, so the lost bits are not in it. Refusing whole doubles past 2⁵³ would refuse right values from every client.

**Test.** `test_the_python_client_keeps_a_long_integer` in `crates/sql/tests/test_sql_clients.py` is expected to fail, and tells when the driver is mended.
