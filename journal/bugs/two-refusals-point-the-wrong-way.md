# Two refusals pointed the wrong way

**Found by** a trial by the manual, by a model.

**How it showed.** An `UPDATE` with `sql --prefix` was told, for each shop, to fork a past state. `status shop-7` was told that its token "covers only the volume shop-7".

**Cause.** Both messages came from a general check, which did not know what had been asked.

**Fix.** The first ends the command once, and names `migrate`. The second says that it needs a token for `--all`.

**Cost.** None.

**Test.** `test_a_refusal_names_what_would_work` in `tests/commands/test_sql_scripts.py`.
