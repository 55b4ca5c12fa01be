# Undoing a change in every shop

## The problem

A trial as a chain's engineer pushed ruinous prices to 201 shops. The dry run had said only "400 migrated", and `restore` would have dropped the later sales. The engineer wrote an undo for that one table, from the feed's rows.
[`fencepost revert`](../docs/migrate.md#undoing-a-change) is that program for any schema. It needs nothing new in the nodes.

## Choices

| question | choice | what lost, and why |
|---|---|---|
| How is it applied once? | The undo's transaction has an id that is made from the commit's LSN and checksum. | A table in each shop, as for migrations, would make every first undo a change of schema. Comparing values alone would undo a price that a manager had set again on purpose. |
| How are the commits found? | By reading the log, from `--since` or the oldest state. | A default window of an hour would be quicker, but a push that lay across its edge would be undone in only some shops. An index of notes would cost every commit. |
| When is a column put back? | If it has the commit's value when the transaction begins. | A condition in each `UPDATE` needs one request and not three. But if a trigger keeps a total, the undo of one row can give that total just the value that the push did, and it is then undone twice. The test of totals shows that. |
| Do triggers run? | Yes, and the tables that they write get their values last. | Without them a full-text index could not follow, as its rows mean nothing one by one. |
| Foreign keys? | They are on and deferred, and a row to which another refers is not deleted. | With a plain `DELETE`, undoing a new product would cascade to its later sales. With keys off, a row could come back without its parent. |
| The dry run? | On forks, as `migrate`'s. | A transaction that rolls back would hold up the tills, and never check a deferred key. |

A column that has changed and changed back counts as unchanged. To tell that apart, the command would have to decode every later commit.

`sql --then` runs its second query in the command, on a temporary database. A shop whose columns differ from the first one's fails the total, since `SELECT *` could otherwise add one column to another.

