# `fork --json` printed plain errors

**Found by** an independent trial of the commands, by a model.

**How it showed.** With several names that failed, all errors but the last were plain text. The last had the code `invalid`, where HTTP has `conflict`.

**Cause.** The command printed those errors itself, and dropped the kind when it reworded a conflict.

**Fix.** One function, `report`, prints every command's errors.

**Test.** `each_fork_that_fails_is_a_line_of_json`.

**Cost.** None.
