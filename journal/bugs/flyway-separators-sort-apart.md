# `migrate` ran `V1_2` before `V1.1`

- **Found by:** An independent test of the fixes to `migrate`, by a model.
- **How it showed:** A folder with `V1.1__double.sql` and `V1_2__discount.sql` ran backwards, with exit 0.
- **Cause:** The fix that put `1_a` before `1.1_a` made a dot before a number sort after an underscore. Flyway takes both alike in a version.
- **Fix:** Underscores in a version of Flyway sort as dots.
- **Test:** `a_version_of_flyway_may_have_dots_or_underscores`, which failed without the fix.
- **Attempts and wrong guesses:** None.
- **Cost:** None.
