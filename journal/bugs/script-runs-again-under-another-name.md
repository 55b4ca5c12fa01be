# A script ran twice under two forms of its name

**Found by.** An independent test of SQL, by a model.

**How it showed.** A name with an accent, copied through macOS, counted as a new script. So did a file that was
renumbered in its folder, which the manual only warned of.

**Cause.** Names were compared after folding their case alone.

**Fix.** Names from files and from the record are compared in Unicode's form NFC. A shop fails if it lacks a folder's
script whose checksum it has under a name that is gone.

**Test.** `tests/commands/test_migration_scripts.py`: the tests of the accent and of the renamed script.

**Cost.** To repeat a script under a new name in a folder without the old one, the file must be named on the command
line.
