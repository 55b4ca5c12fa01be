# Some words were cut where SQLite does not cut them

**Found by.** A comparison of the Rust tokenizer with SQLite's, by a model. Each case was seen in a unit test, and not on a cluster.

**How it showed.**

- `migrate` did not know `PRAGMA foreign_keys == OFF` for that setting, and would have run the script with the keys on.
- A name that starts with a space outside ASCII, such as U+3000, was read without it, and so passed for another column.
- A parameter in Tcl's style, such as `$a(;')`, could end a statement or open a text.
- The nodes found a statement's verb after an empty statement, as in `;DROP TABLE t`. Some checks of the extension and the commands did not.

**Cause.** The tokenizer only came near to SQLite's rules, and each caller made up for that in its own way.

**Fix.** It now [cuts exactly where SQLite does](../one-tokenizer.md), and there is one function for a statement's first words.

**Test.** `dbfile/src/words/tests.rs`, and `a_pragma_is_set_with_one_equals_sign_or_two` in `migrate/src/script.rs`.

**Cost.** A no-break space before `BEGIN` or `COMMIT` in a migration is now a syntax error, as it is in SQLite and before any other statement.
