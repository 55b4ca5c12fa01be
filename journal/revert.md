# Undoing a change in every shop

## The problem

A trial as a chain's engineer pushed ruinous prices to 201 shops. The dry run had said only "400 migrated", and `restore` would have dropped the later sales. The engineer wrote an undo for that one table, from the feed's rows.
[`fencepost revert`](../docs/migrate.md#undoing-a-change) is that program for any schema. It needs nothing new in the nodes.

## Choices

These are the first design's. [The second](revert-proves-its-undo.md) replaced those on ids, triggers and foreign keys.

| question | choice | what lost, and why |
|---|---|---|
| How is it applied once? | The undo's transaction has an id that is made from the commit's LSN and checksum. | A table in each shop, as for migrations, would make every first undo a change of schema. Comparing values alone would undo a price that a manager had set again on purpose. |
| How are the commits found? | By reading the log, from `--since` or the oldest state. | A default window of an hour would be quicker, but a push that lay across its edge would be undone in only some shops. An index of notes would cost every commit. |
| When is a column put back? | If no later commit has changed it, by the feed's rows. A commit and its undo cancel each other. | Comparing values was built first, and needs no later history. It [undid later sales](bugs/revert-changes-later-sales.md). |
| Do triggers run? | Only those that fill virtual tables, or write nothing. The others are dropped and made again inside the transaction. | Running them all was built first, and kept totals right that had moved since. But nothing bounds what a trigger does, and one deleted a later sale. |
| Foreign keys? | They are on and deferred, and a row to which another refers is not deleted. | With a plain `DELETE`, undoing a new product would cascade to its later sales. With keys off, a row could come back without its parent. |
| The dry run? | On forks, as `migrate`'s. | A transaction that rolls back would hold up the tills, and never check a deferred key. |

`sql --then` runs its second query in the command, on a temporary database. A shop whose columns differ from the first one's fails the total, since `SELECT *` could otherwise add one column to another.

