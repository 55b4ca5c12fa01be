# `erase` succeeded without a `VACUUM`, and refused sound indexes

- **Found by:** an independent test of erasing, by a model.
- **How it showed:** With the `VACUUM` left out, `erase` succeeded, and the head kept the customer in free space. It also refused every index whose triggers stamp the time or let an R-tree choose ids.
- **Cause:** Nothing looked at free space. And an index was compared with a fresh filling in all its columns, though a stamp never comes out the same twice.
- **Fix:** A state passes if it has no traces, or if its history shows a `VACUUM` within an hour before it. That is a commit which changes the schema's cookie, keeps its statements, and leaves no page free. The search ends at an import or a restore.
  A column that every trigger fills from only the clock or chance is left out of the comparison, and rows that are otherwise equal are counted.
- **Tests:** `test_it_refuses_a_shop_whose_vacuum_was_left_out` and `test_it_passes_over_stamps_and_new_ids_but_no_replaced_row`.
- **Cost:** Without a recent `VACUUM`, the command may read the whole shop.

## Not taken

| option | why not |
|---|---|
| Refuse any state with traces | The next sale leaves new ones, so a busy shop would never pass. |
| Run the `VACUUM` in `erase` | The command has only the bucket, and a large shop is beyond a node's limits. |
| Go back to the last `VACUUM`, and keep that state | If the row was deleted after it, the row itself would stay. |
| Find stamps by filling the index twice | A column that mixes data with a stamp would be left out too. |

## What is left

This fix could not know which row is the customer's. So a `DELETE` after a recent `VACUUM` passed, as did a state whose whole history had expired. [The search of the history has since been replaced](erase-guesses-at-a-vacuum.md), and the first test with it.
