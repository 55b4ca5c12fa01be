# Traps of drivers that a refusal would not cure

A review of our records listed losses that we blame on drivers, and proposed a refusal for most. We took one where the refused program is itself unsafe, or has a way round that costs nothing: [a lone blob](bugs/blob-is-closed-and-not-saved.md), and [a `COMMIT` after a failed `RELEASE`](bugs/failed-release-leaves-a-transaction.md).
The proposals below were weighed and not built. Each trap keeps a test that is expected to fail.

| trap | proposal | why not |
|---|---|---|
| [`?2` and `?1` are swapped](bugs/named-arguments-are-swapped.md) | Refuse two `?N` with values by position. | The recorded request is the same as for an array, which is what numbered parameters are for. Every such program would stop, to guard one driver's object with keys out of order. |
| [A long integer is rounded](bugs/libsql-rounds-long-integers.md) | Refuse a whole double from 2⁵³ to 2⁶³. | Every double in that range is whole. We recorded Python's `libsql`: it sends the same bytes for `10**18 + 1` and `1e18`. A sound program would fail only on the day that a value enters the range, and the manual promises that values come back bit for bit. |
| [Half a sale after a broken connection](bugs/serverless-driver-saves-half-a-sale.md) | Refuse lone writes. | The rest of the sale arrives with no baton, as any lone write does. As a default that stops most programs, and as an option it helps only those who know the trap. No node can know of a request that never arrived. |
| [`executescript` drops errors](bugs/libsql-executescript-drops-errors.md) | Log them. | It drops them on `:memory:` too, so no answer gets through. A log tells the program nothing. |
| [A live database from a pipe](bugs/import-from-a-pipe-is-torn.md) | Demand an option for each pipe. | That stops `export` into `import`, and every compressed backup. The bytes are the same as `cp` would give, and that copy would still be taken. |
| [Another text encoding](bugs/traps-of-a-file.md) | Refuse that import. | It is the only way to convert a shop, and tills over HTTP go on through it. A connection of the extension fails aloud, names the cause and loses nothing. |
| [A real in a full-text index with `content=''`](bugs/full-text-index-keeps-a-word.md) | Refuse all writes to one without `contentless_delete=1`. | No page tells a real from a text, so it would refuse plain text too. SQLite has that option only from 3.43. |
| [A rollback after unsaved commits](unsaved-commits.md) | Drop `unsaved=1`, and have each `BEGIN` ask by name. | The rollback would be just as silent, so one opt-in would replace another. A framework writes its own `BEGIN`, and would fall from about 800 sales a second on a hot shop to 18. |
| A token in the URI is quoted in errors | Refuse `token=`. | SQLite's `ATTACH` words that error, with the whole URI, when opening fails. So the refusal itself would quote the token, every time. It is also the only way to give two connections different tokens. Expected to fail: `test_no_error_quotes_a_token`. |
| [A view of no table](bugs/query-outlives-its-view.md) | Refuse to create one. | A calendar or a list of constants is an ordinary view, and is wrong only if it is replaced under a cached query of a plain driver. |
| [An old schema](bugs/error-from-an-old-schema.md), in a plain driver | None. | SQLite fails before it calls a VFS or an authorizer. |
| [A rare value](one-rule-for-conversions.md), in an older SQLite | Ship the nodes' SQLite with the Python package. | That is a second driver, and helps no other language. The scan gives what that SQLite gives on a file. |
