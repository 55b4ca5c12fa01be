# An erased row stayed in an R-tree

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** After `DELETE`, `VACUUM` and `erase`, the head still had a customer's id and coordinates.
- **Cause:** An R-tree's node is a blob of fixed size. SQLite lowers its count of cells, and leaves the bytes behind them.
- **Fix:** A node's `VACUUM` first zeroes those bytes, for `rtree`, `rtree_i32` and `geopoly`. The last is untested, as the nodes' SQLite cannot make one.
- **Test:** `test_an_r_tree_keeps_no_cell_of_it`.
- **Cost:** One more scan of each R-tree, and a commit if it had such bytes. Through the extension, the table must be made anew.

A review by a model found that a trailing comma counted as a coordinate. The test has that case now, and only that case fails without the mend.
