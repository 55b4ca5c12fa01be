# `migrate` ran a migration's way down

**Found by** an independent trial of the commands by the manual, by a model.

**How it showed.** `fencepost migrate migrations/*.sql` ran `1.down.sql` too, dropped every shop's tables, and exited with 0. So did one file with `-- upgrade --` and `-- downgrade --`, or with `-- migrate: down`.

**Cause.** Only a folder's files had their names checked. And the marks inside a file were a list of tools' exact spellings, most of which counted only after their twin.

**Fix.** `migrate/undoing.rs` checks every script, however it was named. A twin is looked for in the file's folder, whether or not it is on the command line.
Any comment line between two statements that only names a way back is a mark, whatever its signs and numbers. The comments now come from the tokenizer, so a line inside a text or a statement is none.

**An independent check of that,** by a model, still dropped tables with `rollback_001.sql`, a folder `rollback/`, `-- Down: drop it`, and a mark before the semicolon, which 0.5 had refused.
It also found a harmless header refused, which has the way back as a comment. All five are mended. No list of other tools' habits can be whole.
A later check ran `002_undo.sql` and `002_loyaltyDown.sql` beside `002_loyalty.sql`. The first mend took any file with the same number for a twin, and so refused `20270109_reverse_charge_vat.sql` beside another of that day, as the next check found.
Now the name must have only that number, or all of its twin's words.

**Tests.** `test_a_file_that_undoes_a_migration_is_refused_if_it_is_named_too` and `test_statements_below_a_comment_that_only_says_back_are_refused`.
`test_a_sound_script_runs_once` had a case that began with a bare `-- down`. That is now refused, so two other cases of harmless comments took its place.

**Cost.** A script with a line such as `-- Rollback:` between its statements is refused until that line is reworded. Comments are not in a script's checksum, so that is safe for one that has run.
A down file that is meant to run must be copied under another name.

**Later,** a second reader found that a case had left the test, and that `1_drop_it_down.sql` beside `1_make.sql` was run. A shared number below 1,000 cannot be a date, so it now makes a twin.

**A gap in the header's exemption,** found by a later test of the operator's tools, by a model: below `-- migrate:down`, a statement that was commented out cancelled the mark, if the way up had no statement. Release 0.5 refused that file. A file with a tool's own mark, or a line that only says up, now has no header. `test_a_script_that_cannot_run_as_written_saves_nothing` has three such cases.
A review of that added `-- upgrade --` and `-- Up: add notes`.
