# SQL was compiled on the node's own threads without limits

**Found by** independent tests of SQL and of the guards, by a model.

**How it showed.** 2 KB of `VACUUM INTO (WITH ...)` took gigabytes. A stored text that a batch named 100,000 times stopped the node for minutes.

**Cause.** The question whether a request writes was put to SQLite outside any account, and again for each mention of a stored text.

**Fix.** All that one request has judged shares 64 KiB of text, 2 MiB of memory, 128 KiB of stack and 50 ms. A stored text is judged once. Past that, the request starts as a reader.

**Test.** `test_sql_shares.py`. **Cost.** A write that follows 64 KiB of reads in one request starts twice. Not measured.
