# drizzle-kit's `ALTER COLUMN` got a bare syntax error

**Found by** a test with libSQL's tools, by a model.

**Cause.** The dialect `turso` sends `ALTER COLUMN ... TO`, which only libSQL has. The node refuses it and changes nothing. That the tool then exits with 0 is its own doing.

**Fix.** The error says that only libSQL has this form, and what to do. The tool was not run again.

**Not Fencepost's.** Python's `libsql` turns an integer past 32 bits into a double before it sends it. A node cannot tell that from a real number, and the digits past 53 bits are gone.

**Test.** `test_an_alter_column_of_libsql_is_named_as_such`.

**Cost.** None.
