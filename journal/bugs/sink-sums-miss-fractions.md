# The sink's totals left fractions and numeric text out

- **Found by:** the project's own tests, which held it as intended, and a review of the manual's warnings by a model.
- **How it showed:** After `UPDATE sales SET pence = pence * 1.5` in an `INT` column, the manual's total was 8 where SQLite's is 15.5.
- **Cause:** A value that its column's type did not hold was null there, and only in `rescued_after`.
- **Fix:** A fraction widens `BIGINT` to `DOUBLE`, as a declaration already could. Text that spells a number is that number in a column of numbers. Other text stays null: SQLite counts its leading digits, so `'1,200'` would add 1.
- **Test:** `test_a_total_has_the_fractions_of_an_integer_column`, `test_a_total_has_the_numbers_that_were_stored_as_text`.
- **A wrong first try:** It applied to old targets too. An independent test of the fix, by a model, showed that an update then subtracted a fraction which the old file had as null, and that a fraction rounded old long integers. So such a target is [read first](old-sink-target-gives-wrong-sums.md).
- **Not chosen:** A longer query in the manual: every other sum would have stayed short.
- **Cost:** A value can now change a column's type, so readers must merge types as the manual's queries do. One more pass over integer columns; not measured.
