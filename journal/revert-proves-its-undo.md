# `revert` proves its undo

## The problem

Independent tests of 0.7 wrote 23 scripts against [`revert`](revert.md). In most it changed later sales or left wrong prices, listed nothing, and exited with 0.
Two rounds of fixes had each added conditions to its SQL. The cause stayed: it predicted what a node's SQLite would do, and each wrong prediction was a loss.

## Options

| option | verdict |
|---|---|
| Keep the SQL, and compare `total_changes()` or `rows_written` before `COMMIT`. | Counts cannot tell the right row from a wrong one, and a virtual table's count depends on its merges. It also needed a new kind of transaction that is never replayed, several requests for a large undo, and `DROP TRIGGER` inside it. Not built. |
| SQLite's session extension, which inverts a changeset and applies it. | It records changes only while they are made, and our commits come from any client. So we would build its changesets from the feed, or compare whole tables with `sqlite3session_diff`. It finds conflicts by values, which [undid later sales](bugs/revert-changes-later-sales.md) in our first design. It passes over virtual tables and keys that hold a NULL, and it fires triggers. Its one gain is that it can swap unique values, which took 30 lines here. Not built. |
| **SQLite in the command, on the volume's pages.** | Chosen. |

The command has the nodes' SQLite, and the feed's decoder. So it makes the undo on a private draft, and asks the decoder what a feed would show for it. That answer does not depend on the statements.
It then commits those very pages, on that very state. Triggers and foreign keys are settings of its own connection, so the schema is left alone, and no action of a key can run. Nodes need nothing new, so it works on a cluster of 0.7.

The check covers what the statements did. It cannot show that the plan was right, which depends on the next section, and is what the random test is for.

## When is a row the same?

- **Its id.** Leaving every row that a later commit updated, in tables without `AUTOINCREMENT`, would leave the price of each item that has sold. Instead it uses that SQLite gives a new row the highest id plus one. A commit cannot have reused an id if it left a row with a higher one alone. A unique value that stays shows the same.
- **Its parent.** The parent of each reference is found by SQL on the state before the commit, and watched like the commit's own rows.
- **Its key.** A delete and an insert are tied if they may be one row. Ties, parents and children form one graph, along which "left" spreads.
- **Its table.** [Each later change of schema is looked at](bugs/revert-writes-under-a-reused-name.md).

No rule on pages can see these:

- A commit that deletes a row and inserts another with the same explicit key. That is what `REPLACE` does, so it counts as an update.
- A commit that changes a row's key and all else that tells it from others. If the new row is left, the old one comes back beside it.
- A reload in which a row with a higher id comes back exactly as it was.
- A later row that has an old one's id and all its values, under a parent whose key was swapped.

## The random test

`test_revert_random.py` makes shops with six kinds of key, foreign keys with actions, generated columns, triggers and a search index. Its commits replace, swap, rekey, reuse ids, rebuild and vacuum. Each row has a tag that `revert` knows nothing of.
CI runs 300 seeds, in about 10 s. Seeds up to 18,300 were run once, and the two that failed again after their fix.

It found four faults of the new code. Two were needless refusals, for rows that only a rowid names. The third was a wrong guess of mine, that a child with an old row's id and reference is that row. Seed 653 moved a later sale to another item.
The fourth took seeds 9,819 and 10,773: a commit changed keys and also swapped unique values, which tied the wrong rows, and one came back twice. Other values that only two rows share now tie them too.

Faults were planted one at a time, and run on CI's 300 seeds. "Refused" means that the check before the commit stopped the undo, which the test counts as a failure too.

| planted fault | shops that fail | how, in the smallest |
|---|---|---|
| A later delete and insert of a key is ignored. | 23 | refused |
| A later change of a column is ignored. | 6 | refused |
| An inserted row is deleted although it has changed. | 15 | refused |
| Ids are never taken for reused. | 1 | a row has another parent |
| A new key is not tied to the old. | 1 | a deleted row is back |
| Parents are not watched. | 27 | refused; without the check, a row has another parent |
| Children are not looked for. | 9 | a row has another parent |
| A commit and its undo do not cancel. | 11 | a deleted row is back |
| A second run forgets the first. | fails | it lists other rows |
| Rows that are left for another's sake are not listed. | 39 | neither undone nor listed |
| Unique values are not swapped. | 2 | refused |
| No trigger runs. | 53 | refused |
| All triggers run. | 5 | refused; without the check, a later row is deleted |
| A `DELETE` takes more rows. | 20 | refused or left; without the check, a later row is deleted |
| A `VACUUM`'s new rowids count as updates. | **0** | It takes two equal rows, which tags rule out. `test_a_vacuum_that_moves_equal_rows_is_not_taken_for_an_update` catches it. |

## Cost

One node on four shared cores, with a bucket that takes 20 to 40 ms. The old command was a release build and the new one a debug build, run in turns against the same node. Each row changes two columns. Busy shops have four tills.

| change | old, seconds | new, seconds | slowest sale, old | slowest sale, new |
|---|---|---|---|---|
| 10 rows | 0.38; 0.36; 0.36 | 0.31; 0.34; 0.30 | | |
| 10 rows, busy | 0.42; 0.41; 0.42 | 0.35; 0.33; 0.36 | 0.06; 0.07; 0.07 | 0.09; 0.06; 0.09 |
| 40,000 rows | 1.62; 1.91; 1.50 | 1.23; 1.20; 1.25 | | |
| 40,000 rows, busy | 2.26; 2.32; 2.23 | 1.84; 1.83; 1.53 | 1.08; 1.12; 1.16 | 0.64; 0.69; 0.52 |
| 200 rows in each of 100 shops | 1.46; 1.49; 1.50 | 1.27; 1.23; 1.19 | | |

That was on loopback. The command now fetches the pages that it needs, so a distant one pays round trips that were not measured. On a busy shop a few of those fall inside the write lock, which is the whole volume's.
Deleting a parent reads each child table that has no index on its foreign key, and that now crosses the network. The command keeps up to 64 MiB of each state that it has open, for each shop that it works on.
