# A gateway's error was taken for a node's refusal

**Found by.** An independent test of `migrate`, by a model.

**How it showed.** After a proxy's 502, `sql` and `migrate` exited with 1, though the script was saved.

**Cause.** Any body that was not a node's got the code `invalid`.

**Fix.** Only a node's own error, or a status that turns the request itself down, is a verdict. All else is an unknown
outcome, which `migrate` settles by its record.

**Test.** `tests/commands/test_command_outcomes.py`: `test_a_gateways_own_answer_is_no_verdict`.

**Cost.** A `--node` that is some other web server may now give exit code 3.
