# Python's `import_file` dropped its own process's locks

**Found by** a model, by reading.

**How it showed.** A program with an open transaction on a file imported it, or was refused. Another program could then write to the file in the middle of that transaction.

**Cause.** Closing any descriptor of a file drops the process's POSIX locks on it.

**Fix.** `_files.reading` keeps its descriptor while the process has another of that file, uses it again, and closes it at a later import.

**Test.** `tests/commands/test_import_locks.py`.

**Cost.** One descriptor may stay open for each such file. A thread that opens and locks the file just between the look and the close still loses its lock.

**Second fix.** A test that locks the file at that moment showed the loss. Now `dd` reads each block, so the process never opens the file itself, and keeps no descriptor.
The test is `test_so_does_one_that_begins_just_as_the_import_closes_a_file`. It costs two short processes for each 2 MiB, which are [now Python's own](python-import-needs-dd-on-the-path.md).
A write lock of its own around the close would also do. But that opens the file for writing, which wakes any program that watches the folder for files to import.
