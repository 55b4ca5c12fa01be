# `revert` brought pounds back after an `UPDATE` to pence (partly open)

- **Found by:** an independent test of `revert`, by a model.
- **How it showed:** A push deleted a row. `UPDATE stock SET price = price * 100` followed. `revert` put the row back in pounds, and exited with 0.
- **Cause:** Only [a commit that changed the schema](revert-misjudges-a-rebuild.md) could count as a conversion.
- **Fix:** So does one that has multiplied or divided all of a column's numbers by one power of ten, from 100 on. The feed shows the factor, and only then does one query see whether any row was left out. A conversion and its reverse cancel each other. Old values of that column are left and listed.
- **Not chosen:** Any update of a whole column. A nightly reset of counts, or any sale in a table of one row, would then keep deleted rows from coming back.
- **Why the rest is open:** A conversion to euros writes the same pages as a price rise of 17%, after which users expect the row back. A rebuild that multiplies only zeros writes the same pages as one that multiplies nothing. A conversion in several commits is not seen either.
- **Tests:** `test_no_old_value_goes_into_a_column_whose_unit_has_changed`. `test_a_conversion_that_looks_like_a_price_rise_or_changes_no_value_counts` is expected to fail.
- **Cost:** If a later slip of that kind is not reverted first, the column's old values are left.
