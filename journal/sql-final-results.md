# SQL: which results are final, and which settings last

## Provisional states

A turn shows commits that are still on their way to the store. Killing the sequencer while its puts failed showed three ways in which a client took such a
state for final:

- Whether a request started in a turn was guessed from its words. A reader with a column named `exclusive` saw an unsaved sale, and stopped the writers for 5 s.
  We had thought that a wrong guess costs only time.
- Any open transaction kept the turn and was answered at once, even if the request had earlier results, such as a `COMMIT` before the next `BEGIN`.
- An expired stream accepted every `ROLLBACK`, which the manual calls the moment when results become final.

The rule now rests on SQLite's transaction state at the end of the request, wherever it started. Only a transaction that holds the write lock keeps the turn.
A request that has other results too waits until its state is the head. It keeps the turn meanwhile, or `BEGIN IMMEDIATE` would no longer prevent `SQLITE_BUSY`.

Failing every expired `ROLLBACK` would be simpler, but Python's client has no other way to go on after an error. So the baton names the provisional state,
and any node can look whether it was saved. Since 0.5 only clients that [ask for it](unsaved-commits.md#sql-over-http) are shown such a state.

## Asking SQLite what writes

| option | why not |
|---|---|
| Start every request on a snapshot | Each sale would ask for the head, wait among the readers, and run on a connection with a cold cache. |
| Remember SQLite's verdict for each text | Texts with their values written out never come again, and a node that relays a request never learns. |
| Keep the guess, and run a reader again on a snapshot | A long report would still hold the turn. |
| **Compile it in an empty database** | It cannot see that a pragma writes, and looks at 16 KiB. Such requests move into a turn when they get there. |

The others were rejected by reasoning, and not measured. The authorizer skips queries instead of denying them, because SQLite compiles the `VALUES` of an
`INSERT` with several rows as a query before it looks for the table.

## Foreign keys

libSQL's clients close their stream after each statement outside a transaction. So `PRAGMA foreign_keys = OFF` was lost, and rebuilding a table deleted the rows
that referred to it. A node cannot tell that two streams come from one client, so it can only refuse.

- Refusing only a request that does nothing but turn them off would miss a script that also makes the new table, and leaves the rest for later. Any request that closes its
  stream with them off is refused. The price is one more line at the end of a dump.
- That does not help a tool which never turns them off, since they start off on a file. So a `DROP TABLE` that changes other tables' rows is refused too.
- Starting with them off would end both problems, and silently stop enforcing the keys of every program that follows the manual.

Python's client describes each statement before it runs it, and SQLite carries out a pragma when it compiles it. So `describe` puts the setting back.
