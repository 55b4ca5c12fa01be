# A `connect` that cannot lose an update

Python's `sqlite3` begins a transaction at the first write. So in `SELECT`, `UPDATE`, `commit()` the read is outside it, and two tills
lose a sale. The options were reasoned, and the last was built.

| default | verdict |
|---|---|
| Autocommit, and the user writes `BEGIN IMMEDIATE` | Code that calls `commit()` looks right, and is neither atomic nor isolated. |
| `BEGIN IMMEDIATE` before any statement | One idle reader holds the shop's turn for 30 s. |
| A plain `BEGIN` before any statement, as PEP 249 has it | Safe. But a program that polls a price sees one snapshot for ever. |
| **`with db:` is a whole transaction; elsewhere reads are fresh, and a write after a stale read is refused** | It refuses what PEP 249 would. The first read after a transaction costs one more round trip, for `PRAGMA data_version`. |

## What a statement does

Until 0.5 the guard used nine patterns and a cached `EXPLAIN`, and [each](bugs/query-taken-for-a-write.md) [way](bugs/definition-passes-the-guard.md) [failed](bugs/python-till-crashes-after-a-migration.md).
Now only the verb comes from the text. The extension tells the rest from the program that SQLite makes: which databases it reads and writes, and whether it gets or sets `user_version`.

| other source | why not |
|---|---|
| An authorizer | It is not called for a cached statement, and Python drops a signal's exception inside one. |
| The locks that the statement took | `BEGIN IMMEDIATE` has taken them already. And a check after the write leaves a moment in which a signal would keep the write. |

## The wheel

SQLite loads the extension, not Python, so one wheel serves every Python on a platform. A hook of the existing build backend runs `cargo`.
Maturin would have made Rust a requirement, and release 0.1 installs from git without it. For the same reason a failed build gives a pure wheel, whose
`connect` says what is missing. `python -m build` makes the wheel from the source distribution, so that carries the crates.
