# A cut column still made a feed differ from SQL

- **Found by:** a review of earlier records, by a model, which then showed it on real processes.
- **How it showed:** One transaction added a column, filled it in the last row, and cut it off with `writable_schema`, on an attached volume or in a file whose pages were then committed. After `ADD discount DEFAULT 0`, SQL gave that row 99 and the feed 0.
- **Cause:** [The refusal](shortened-statement-spoils-a-copy.md) saw neither way, and a feed searched only a table's first 8 pages.
- **Fix:** A feed searches the whole table when that gains a column, so a copy is exact whoever cut it, and in all stored history. The extension also refuses the cut on an attached volume.
- **Not taken:** A node could look into each commit of pages. That leaves stored cuts, and puts SQLite's format on the path of every commit. A feed could fail at the cut, but that stops replays that work today.
- **Tests:** `so_does_one_that_only_the_last_row_has` in `crates/rows`, and `test_nor_on_an_attached_volume`.
- **Cost:** `ADD COLUMN` makes each node that follows the table read it once, as `DROP COLUMN` does. 0.5 had undone this very fix for that cost, and shown that a feed cannot do with less.
  So the test of what a change of schema reads now allows that one pass. On an attached volume, a commit that changes both schema and rows walks every table.

## Why the old bound cannot come back

One feed took 4.7 s for an `ADD COLUMN` that had taken 0.1 s, and 0.5's test allowed a new reader fewer than 20 pages.

`any_leaf_can_decide_the_rows_of_an_added_column` makes 25 volumes. Each of 24 differs from the first in one leaf alone, and all take the same bytes as their `ADD COLUMN`. That changes no row of the first, and one of each other.
A reader that skips a leaf of the first therefore gives the same answer for the volume that differs there, and is wrong. So a new reader that is exact reads every leaf.

Only a promise that no such volume exists would help. None can be had for stored history, or for commits of plain pages. A reader could remember a table that it has searched, but that spares only a second `ADD COLUMN`.

The test now allows each reader the table's own pages once, beside a table and an index that it must not read. Every other change of schema has 0.5's bound.
