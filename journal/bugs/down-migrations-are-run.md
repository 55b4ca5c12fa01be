# `migrate` ran other tools' down migrations, and V10 before V2

**Found by.** An independent test of `migrate`, by a model.

**How it showed.** A folder of goose, dbmate or golang-migrate dropped its tables. One of Flyway ran out of order.

**Cause.** Those tools mark the way back by a comment or a file's name. Only a number at the very start of a name
counted by its value.

**Fix.** Such scripts and folders are refused before anything runs. Every number in a name counts by its value.

**Test.** `tests/commands/test_migration_scripts.py`: the cases with markers, and the tests of names.

**Tried and left.** Running only the part that goes up would be a new feature, and would change the checksum of scripts
that have run.

**Cost.** Names with numbers of different lengths after their start may sort differently than before.
