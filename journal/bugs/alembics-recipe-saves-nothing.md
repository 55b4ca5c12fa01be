# The manual's recipe for Alembic saved nothing

- **Found by:** an independent test with public programs, by a model.
- **How it showed:** `alembic upgrade head` exited with 0, and the table was unchanged. On a shared engine, the pool's next user had no foreign keys.
- **Cause:** The manual said to make a pragma the first statement. SQLAlchemy began a transaction for that, and Alembic left the commit to its caller. No test ran the recipe.
- **Fix:** The manual gives a whole `env.py`, with an engine that has no pool, a listener for the pragma, and `engine.begin()`.
- **Test:** `test_alembic_rebuilds_a_table_and_keeps_the_rows_that_refer_to_it` runs it as printed.
- **Cost:** None.
