# An import missed a sale that went to the `-wal` while it ran

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A till committed to a database in WAL mode during its upload. `import` exited with 0, and the volume lacked the sale.

**Cause.** The `-wal` was looked at only before the upload. Python's import refuses WAL mode, so it had no such gap.

**Fix.** The check after each chunk looks at it too.

**Test.** `test_an_import_misses_no_sale_that_goes_to_the_wal_meanwhile`.

**Cost.** One attempt to open a file for each MiB.
