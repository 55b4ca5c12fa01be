# Leaving a loop over a generator undid blocks that had ended well (partly open)

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** A generator read inside `with db:`. The loop over it saved orders in blocks of its own, and left with `break`. Nothing raised, and no order was saved. After a loop over an async generator, later blocks were lost too.
- **Cause:** Any block of the same thread or task is an inner one. The generator's then rolled all back for a `GeneratorExit`, which Python swallows.
- **Fix:** `GeneratorExit` now commits a block whose writes were all made in inner blocks that ended well. If it has others too, it is rolled back aloud: the block around it fails, or else the next `commit`, `close` or block raises.
  So does a `close` that finds finished blocks unsaved. A block that ends before later ones waits for them, where it used to end the wrong savepoint.
- **Tests:** `python/tests/test_connect_generators.py`.
- **Attempt, undone:** A block noted its generator's frame, and committed at once if all blocks around it were in generators that waited. A review, by another model, showed that this saved half transactions.
  A fixture or a framework's dependency waits in just the same way, and must keep its inner blocks. A plain loop also gave up its turn, and then failed on a busy volume.
- **Cost:** A generator that is left between two inner blocks of its own saves the first, as on a file. One that is left with writes inside another block now fails that block.
- **Open:** While the generator waits, the loop's blocks are not saved, so a crash or an error of the generator undoes them. Expected to fail: `test_a_block_is_saved_while_a_generator_waits_in_another`.
  With `isolation_level=None`, a `break` undoes the loop's lone writes in silence, as they look like the generator's own: `test_a_break_undoes_no_lone_write_of_the_loop`.
