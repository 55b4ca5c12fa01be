# The restore that `delete` printed undid later sales

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** To cut a fork loose, the manual said to delete it and run the printed restore, and called the shop closed in between. A till that runs `CREATE TABLE IF NOT EXISTS` sold there all the same, and the restore undid that sale with exit code 0.

**Cause.** Any write makes a deleted volume anew, and the printed command had no `--base`.

**Fix.** `delete`, `import` and `restore` print their way back with `--base`, so it is refused after any later commit. The manual says to stop the tills first.

**Test.** `the_printed_way_back_undoes_no_later_sale`.

**Cost.** Who means to undo later commits too must take `--base` off.
