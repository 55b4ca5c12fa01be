# One rule for conversions between text and reals

## The problem

[The guard of 0.5](two-sqlites.md#values-that-no-schema-shows) searched a row's bytes for the spellings that tests had found so far. It guessed from an index's words what the index does.
[Each new test found another spelling](bugs/conversions-pass-the-guard.md), and [full-text indexes](bugs/full-text-index-keeps-a-word.md) were not looked at.

## The rule

A shared index converts only a value that stands whole in the row, as a column or a member of a JSON document. A till may write or remove that row only if its SQLite converts the value as the nodes do.

- **Which values.** The parser that judges an index now notes each conversion with its source (`dbfile::uses`), through generated columns too. That covers arithmetic, `CAST`, a column's affinity, a comparison and a test for truth.
- **What no row shows** belongs to the nodes: a document or a number that `substr`, `replace` or `||` has made, and a constant with a long number.
- **Who converts.** The till's SQLite is asked about each such value, and its answer is compared with what the nodes give (`dbfile::conversion`). A test holds that knowledge against the nodes' SQLite on 100,000 numbers.
- **An unknown build** wrote a file, the source of a backup, or a `STORED` column that had no index yet. There only a value that all builds convert alike passes.

## Options

| option | verdict |
|---|---|
| Every index that may convert belongs to the nodes | It takes `qty * price`, `WHERE NOT paid` and every FTS5 table from the tills. |
| Refuse any text in a numeric column under such an index | An empty text from a CSV file is common and harmless. |
| Look at every number in a row | My first plan. But a UUID such as `1e999999-...` starts with a number that is out of range, so sales would be refused at random. Hence each use has its own column or key, also without rowids. |
| Work each conversion's operand out in a second database | Exact, but it needs a copy of the table with its collations and generated columns, and an insert for each row. |
| A JSON library in place of `dbfile::json` | It would have to give a number's spelling, and take whatever any build takes of JSON5 and JSONB. |
| Refuse a client's import for any index that may convert | It would refuse most tidy files. A node now notes for each page which fields hold a doubtful value, in 16 more bytes. |

## What the property test added

`test_conversions.py` has each build at hand pick the numbers that it misreads from 30,000 seeded ones, and write them in 16 forms. A node then runs `integrity_check`.
It ran on 3.38, 3.40, 3.45, 3.50, 3.53 and 3.54. With a probe of about 1,000 odd texts in three encodings, it showed differences that have nothing to do with rounding:

| text | 3.55 | the others |
|---|---|---|
| `'Inf' * 1` | infinity | 0 |
| `'5.5′' / 2` in UTF-16 | 2 | 2.75 |
| [A number and a zero byte](bugs/number-with-a-zero-byte.md) | a number | up to 3.50, a text |

So a release that changes the nodes' SQLite must run this test with more seeds (`FENCEPOST_SEED`) and builds (`FENCEPOST_SQLITES`).

## What stays open

- **An older SQLite's scan** works a rare value out in its own way, and misses a row that the index has. Three cures were weighed again.
  Refusing the row's page fails every query of its neighbours, and a page does not tell which expression reads it. Refusing such rows on the nodes stops shops that have no till, and leaves the rows that are there.
  Replacing the till's functions does not reach `CAST` or arithmetic, which are no functions. And with no index at all that scan misses the row too, so no guard of indexes can cure it.
  `test_a_till_finds_a_rare_value_with_and_without_the_index` is expected to fail.
- [A real that no table holds](bugs/full-text-index-keeps-a-word.md), in a full-text index.
