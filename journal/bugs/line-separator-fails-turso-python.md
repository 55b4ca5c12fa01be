# Turso's Python driver could not read a text with U+2028

**Found by** an independent test of the clients, by a model.

**How it showed.** Every read of the row failed, and an `INSERT ... RETURNING` was saved but raised.

**Cause.** The driver splits a cursor's answer with `str.splitlines`, which also splits at U+0085, U+2028 and U+2029. JSON lets those stand bare.

**Fix.** Cursors, and their refusals, escape them.

**Cost.** One more pass over a cursor's texts.

**Test.** `test_the_python_driver_reads_a_text_with_other_ends_of_lines` in `crates/sql/tests/test_sql_serverless.py`.
