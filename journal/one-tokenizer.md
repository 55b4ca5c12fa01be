# One tokenizer for SQL

## The problem

Much is decided from SQL's text alone: whether a request writes, where a script may be cut, and who may write a table.
A review counted five tokenizers. [Two had since gone](stream-machine.md), but these rules were still written more than once:

| rule | copies |
|---|---|
| What a quote or a comment is | `dbfile`, the shell's splitter, and three patterns in Python |
| Where a number, a blob or a parameter ends | A second pass in `dbfile`, a statement's shape, and its text in the list of costs |
| Where a statement ends | `sqlite3_complete` twice, `Nesting`, and a cut at each semicolon |
| What a statement starts with | Two functions, and three lists of the verbs that change rows |

## Options

| option | verdict |
|---|---|
| SQLite's own | It is not public, and the extension must not call the bundled SQLite. `sqlite3_complete` has yet another tokenizer, which differs from the real one on a byte order mark. |
| The crate `sqlite3-parser` | Not tried. Most callers want only a first word, also of text that does not parse. |
| Keep coarse tokens, and join them where needed | It leaves the second pass, and nothing to compare with. |
| **Cut exactly where SQLite does** | Chosen, since SQLite can then check each token. |

`dbfile/src/words/` has the tokenizer and a machine of seven states for the ends of statements. The Python package needs no Rust, so it has one pattern of its own.

## The check

After a whole statement, SQLite can take only a semicolon, and its error names any other token and its place. So `COMMIT TRANSACTION[t]` before a text makes SQLite tell that text's first token.
The test does so for each token of 40,000 seeded random texts, and compares the statements of 2,000 random scripts. Python's test does the first for 10,000 texts.

The work found [three](bugs/python-misreads-a-name.md) [groups](bugs/end-of-a-trigger-taken-for-a-commit.md) [of bugs](bugs/words-cut-unlike-sqlite.md).

## Speed

A small program read the five statements of a sale, with optimisation, on a quiet core of a busy machine. Each figure is the best of 15 rounds, in each of two runs. No whole sale was timed.

| tokenizer | all tokens, ns | first words, ns |
|---|---|---|
| The old one | 886; 937 | 91; 82 |
| One match over slices, which also said what an open quote lacks | 1,431; 1,695 | 95; 107 |
| That, with a table of letters | 1,508; 1,498 | 88; 83 |
| **That, with spaces, words and commas told by their first byte, and open quotes looked at only on demand** | 522; 492 | 26; 27 |

A wrong guess: the test for a letter was not the cost. In Python, to list all tokens for a statement's parameters took 11 µs against 1.5, so a second pattern from the same parts passes over the others.

## What stays apart

- Volumes store the checksum of each migration, which was taken of the old tokens. So `migrate` cuts `1.5` and `<=` into their old parts for that alone.
- The extension looks for `changes()` and for `integrity_check` anywhere in a text, and so errs to the careful side. The first must also work on UTF-16.
- JSON paths and the arguments of full-text tables are other languages.
