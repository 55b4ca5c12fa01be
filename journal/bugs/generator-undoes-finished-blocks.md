# Leaving a loop over a generator undid blocks that had ended well

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** A generator read inside `with db:`. The loop over it saved orders in blocks of its own, and left with `break`. Nothing raised, and no order was saved. After a loop over an async generator, later blocks were lost too.
- **Cause:** Any block of the same thread or task is an inner one. The generator's then rolled all back for a `GeneratorExit`, which Python swallows.
- **Fix:** An exception never commits. A write that is made while a generator waits looks like its own. So if `GeneratorExit` undoes any write, or a block ends out of order in a transaction with writes, the whole transaction is rolled back.
  The open blocks raise as they end, and else the next block, `commit` or `close` does. So does a `close` that finds finished blocks unsaved, unless a fixture called `__enter__` by hand. With no write, blocks end in any order.
  Any other exception, in order, undoes only its own block with the inner ones, since the program sees it. Wrappers and fixtures rest on that.
- **Tests:** `python/tests/test_connect_generators.py`, which also plays 200 seeded orders of blocks in each mode.
- **Attempt, undone:** A block noted its generator's frame, and committed at once if all blocks around it were in generators that waited. A review, by another model, showed that this saved half transactions.
  A fixture or a framework's dependency waits in just the same way, and must keep its inner blocks. A plain loop also gave up its turn, and then failed on a busy volume.
- **Second attempt, undone:** `GeneratorExit` committed a block whose writes were all in finished inner blocks, and a block that ended out of order waited for the later ones. Another review showed that this too saved half blocks in silence.
  A generator's own inner blocks look like the loop's, and a block that waited lost what it had written after the generator's start.
- **Mends after a third review, by a model:** Each has a test in that file, which failed before.
  The error that said "rolled back" left later writes pending, for the next commit to save as half a sale. It now rolls them back, and a repeated `commit` raises too.
  An exception that left the outermost block closed the loop's generator first, and so failed the next sale. It would have undone everything anyway, so nothing is told later. The error of a later block still does not count as that.
  Reading generators that ended out of order failed a block that had written before they began. Now only writes since their start count, and the spare savepoint is released.
- **Cost:** A loop that writes and then leaves its generator's block gets an error and saves nothing, where a file saves its finished blocks. After a generator is dropped with writes of its own, one later block or commit is refused.
  Once the transaction is rolled back, writes are refused until the waiting generators have ended.
- **Open:** While the generator waits, the loop's blocks are not saved, so a crash or an error of the generator undoes them. Expected to fail: `test_a_block_is_saved_while_a_generator_waits_in_another`.
  If that error is caught inside an outer block, that block loses what it wrote during the wait, and saves the rest. It looks just like a wrapper's savepoint: `test_a_caught_error_of_a_generator_undoes_no_write_of_the_loop`.
  A wrapper that a signal cut short waits in the same way, and later sales are lost with an error: `test_a_wrapper_that_is_cut_short_loses_no_later_sale`.
  A `PRAGMA` that assigns counts as a write, so leaving the generator then fails the next block. With `autocommit=False`, so does one from before the block in its transaction.
  Some pragmas do belong to the transaction, and no small mend plainly tells them apart, so none was built: `test_a_setting_in_a_generator_that_is_left_fails_nothing`.
  By reading: a script or a `COMMIT` statement does not tell of undone blocks, so it can save later writes before the error comes.

## In 0.7: blocks do not nest

All of the above came from making inner blocks savepoints. An inner block is now refused before it writes, so a block that ends well is in the bucket. See [the decision](../blocks-do-not-nest.md).
The four expected failures are now `test_a_block_is_refused_while_a_generator_waits_in_another`, `test_so_is_a_generators_block_inside_another`, `test_a_wrapper_that_is_cut_short_loses_no_later_sale` and `test_a_setting_in_a_generator_that_is_left_fails_nothing`.
