# `import` missed the commits in a `-wal` that was beside another path

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** A live database in WAL mode was imported through a hard link. The volume had none of its 200 sales, and the command exited with 0. A single file that is mounted into a container looks the same.
- **Cause:** The command looked for the `-wal` only by name, and for a lock only of a writer.
- **Fix:** It refuses a file in WAL mode that has no `-wal` beside it while another process holds SQLite's lock for reading. Python's `import_file` already refused every file in that mode.
- **Test:** `test_nor_one_in_a_wal_that_is_beside_another_path`.
- **Cost:** None.
- **Left:** If the program has died, such a file cannot be told from one that was closed.
- **A fault of the first fix,** which a run of CI found: SQLite takes its lock before it makes the `-wal`. So a program that began to write on the same path during an import could get the import refused for the wrong cause, and `test_an_import_misses_no_sale_that_goes_to_the_wal_meanwhile` failed. The command cannot tell the two apart, and must refuse both, so its message now names both.
