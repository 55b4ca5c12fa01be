# The sink and `follow` gave rows twice after a trouble

**Found by** an independent test of the fixes to feeds, by a model. No release has it: [an earlier fix](parts-outlive-a-trouble.md) brought it.

**How it showed.** A snapshot met a row that was too large, and the feed later connected again. The sink's files then had the first rows once for each connection, and `follow` printed them again.

**Cause.** After a trouble the client delivers the commit from its start, and neither command dropped the parts that it had.

**Fix.** The sink drops them, and their pending files. `follow` cannot take back its output, so it leaves out the rows that it has printed of the same commit.

**Test.** Both tests in `tests/test_troubles.py`. Their parts stay in memory, so neither covers pending files.

**Cost.** None.
