# Leaving a loop over a generator undid blocks that had ended well

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** A generator read inside `with db:`. The loop over it saved orders in blocks of its own, and left with `break`. Nothing raised, and no order was saved. After a loop over an async generator, later blocks were lost too.
- **Cause:** Any block of the same thread or task counted as an inner one. The generator's then rolled all back for a `GeneratorExit`, which Python swallows.
- **Fix:** A block knows the id of the generator's frame that it is in, unless that generator is a context manager's. A block that ends well while all others wait in generators commits, as on a file.
  `GeneratorExit` no longer undoes what the loop wrote inside an outer block, or what would have committed by itself, and `close` saves the latter too. A generator that ends inside a later block leaves the transaction to that one.
- **Second fix:** Random orders of blocks and generators showed that savepoints still ended out of order, above all if a block began a generator and ended first. That block was then neither saved nor undone.
  A waiting generator's savepoint is now released before another block begins or ends. If the generator fails later, the blocks that are open then fail too.
- **Tests:** `python/tests/test_connect_generators.py`.
- **Rejected:** Committing at `GeneratorExit` alone, which may come much later or never, and whose failure nobody hears. Refusing the loop's block, which breaks loops that run to their end, and test fixtures.
- **Cost:** The loop's commit also saves what the generator has written so far, as on a file. That goes for a framework too that drives a generator as a context manager, with no `__enter__`, as pytest does.
  The generator's block then no longer keeps other writers out, so the loop's next write can get `SQLITE_BUSY_SNAPSHOT` for the generator's reads.
- **Left, by reading:** With `isolation_level=None`, the loop's lone writes belong to the generator's transaction until it ends, as they would to any open block's. A crash or an error of the generator before that undoes them.
