# The Python package misread some names, and let a `DROP TABLE` delete other tables' rows

**Found by.** A comparison of the package's tokenizer with SQLite's, by a model.

**How it showed.** SQLite ignores `PRAGMA foreign_keys = OFF` inside a transaction, so the package refuses a `DROP TABLE`
that would then cascade. It let that through if the table was called `माल` or `"5"" nails"`, and the rows that referred to
the table were deleted, as they are in a file. The driver for HTTP sent no value for a parameter such as `:नाम`.
`PRAGMA foreign_keys == OFF` was a syntax error inside a block. A script that is run statement by statement was cut inside
a trigger that followed a byte order mark.

**Cause.** Three patterns and `sqlite3.complete_statement` each had their own idea of a word. Python's `\w` has no
combining marks and no symbols, while SQLite takes every character outside ASCII for a letter. Two quotes in a row ended a
name and began another.

**Fix.** One pattern cuts where SQLite does, and the ends of statements are found from its tokens.

**Test.** `python/tests/test_tokenizer.py`, and `test_nor_is_one_with_a_mark_or_a_quote_in_its_name` in
`python/tests/test_connect_foreign_keys.py`.
