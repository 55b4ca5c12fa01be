# An old log was applied to an exported file

**Found by.** An independent test of the core, by a model.

**How it showed.** A program committed to the old file during the export. The new file then read with some of the old
rows. Also, a mode of 0664 came back as 0644.

**Cause.** Journals were looked for only before the copy, and an empty one passed. The mode was given at creation, where
the umask cuts it.

**Fix.** The command and Python look again just before the rename, and then refuse any `-wal`, and a `-journal` that is
only begun. The command sets the mode, and where it may the owner and group, on the finished file.

**Test.** `tests/commands/test_live_files.py`: the two tests of exports.

**Cost.** An empty `-wal` that was left behind must be removed by hand.
