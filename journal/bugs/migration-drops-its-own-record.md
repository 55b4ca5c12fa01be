# A script could drop the record of migrations

**Found by.** An independent test of `migrate`, by a model.

**How it showed.** A generated `DROP TABLE fencepost_migrations` made earlier scripts run again, in one case without
end.

**Cause.** The step's row went in before the script's statements, and nothing looked at the table afterwards.

**Fix.** The transaction's last statement fails unless the table has the step's row, and more rows than were read
before.

**Test.** `tests/commands/test_migration_scripts.py`: `test_a_script_cannot_take_the_record_away`.

**Cost.** One more statement in each migration; not measured. A script that renames other scripts' rows on purpose still
can.
