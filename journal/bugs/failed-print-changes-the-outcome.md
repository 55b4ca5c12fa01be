# A failed print changed a command's outcome

**Found by.** An independent test of the operator's tools, and one of SQL, by a model.

**How it showed.** With output on a full disk, commands exited with 1 after their commit. With a closed pipe, `sql`
stopped half way and exited with 0.

**Cause.** A print's error ended the command like any other, and a closed pipe counted as success everywhere.

**Fix.** The result of a change is printed by `Output::receipt`, which falls back on standard error. A script runs to
its end whatever happens to its output, and exits with 4 if results were lost.

`dev` and `store`, which aborted when a print failed, go on. An export to a named pipe fails if its reader dies.

**Test.** `tests/commands/test_command_outcomes.py`: the tests with `/dev/full`.

**Cost.** An endless script no longer ends when its reader goes away.
