# A block that a helper function had opened refused its own writes

- **Found by:** an independent test of the reworked Python driver, by a model.
- **How it showed:** With autocommit, writes raised after a function had called `stack.enter_context(db)` and returned. It worked on 0.7.
- **Cause:** A write [counted as the block's own](write-joins-anothers-block.md) only while the function that opened the block was running.
- **Fix:** A block on a stack lasts as long as that stack keeps its `__exit__`, which a weak reference shows. The write must come from the same thread or task, and from inside any generator that the block began in.
- **Limits:** A function that calls `__enter__` itself and returns still gets the refusal, as nothing shows that the block will ever end.
- **Test:** `test_a_helper_may_put_a_block_on_its_callers_stack`, and the two after it.
- **Cost:** If a signal cuts a stack's own `__exit__` short, lone writes join its block while a traceback keeps that stack. Later ones raise, and so does `close`.
