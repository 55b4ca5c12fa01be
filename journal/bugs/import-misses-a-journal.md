# An import missed a journal that it could not see

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** `import V - < shop.db` saved half a transaction from a file with a hot journal. A `-wal` that the
user could not read was taken for none, and its sales were left out.

**Cause.** Standard input always counted as a pipe. Any error in reading a journal meant that there was none.

**Fix.** A file on standard input is checked under its own name. Only a journal that does not exist counts as none. A
real pipe has [its own entry](import-from-a-pipe-is-torn.md).

**Test.** `tests/commands/test_live_files.py`: the tests of standard input and of the journal that cannot be read, and
an expected failure for the pipe.

**Tried and left.** Refusing every database from a pipe would end `export V - | import W -`, and imports of compressed
backups.

**Cost.** A spent journal that cannot be read stops an import or an export.
