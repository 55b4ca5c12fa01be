# An import missed the `-wal` that a dead program had left beside another path

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** A database in WAL mode was imported through a hard link, or through a mount of the one file, as containers often have. Its last commits were missing, and the command exited with 0.
- **Cause:** Only a running program's lock told of a `-wal` elsewhere. Without one, the bytes are those of a database that was closed.
- **Fix:** The bytes tell nothing, but the file system does. A database in WAL mode with no `-wal` beside it is refused if it has several links, or is itself a mount point. Python's `import_file` refuses all of WAL mode already.
- **No bug of ours:** A file that was copied or moved without its `-wal` is a sound, older database. Nothing can tell that from one which was closed.
- **Tests:** `test_nor_one_in_a_wal_that_a_dead_program_left_there` and `test_nor_if_the_file_is_mounted_by_itself`.
- **Cost:** Such a file is also refused after a clean close. Its folder must be mounted, or a copy imported.
