# After a signal, `with` blocks succeeded and saved nothing

- **Found by:** An independent test of the clients, by a model.
- **How it showed:** A timer's handler raised just as a block began or ended. Every later block took itself for an inner one, and 101 of 101 sales were lost. At other steps the connection waited 30 s for itself.
- **Cause:** `__enter__` and `__exit__` are Python, so an exception can come between any two of their steps, even before the first line of `__exit__`. The same went for the generators that swapped `text_factory` and the authorizer, and for the loop that sets a cursor's rows aside.
- **Fix:** Each `with` statement gets an `__exit__` object of its own, which the interpreter drops when the statement ends in any way. A weak reference then rolls the block back, and each later call looks too. An inner block that is cut short fails the outer one. Settings are put back in `finally`, and rows are set aside in one call of C.
- **Test:** `python/tests/test_connect_signals.py` raises at each step in turn at which Python can run a handler. Its three tests of that failed without the fix.
- **Attempts and wrong guesses:** The connection cannot tell by itself: an open transaction looks the same under a block that was left and under one that goes on. Nor can any `try` in `__exit__`.
  An independent test of the fix, by a model, found that `ExitStack.pop_all()` drops that object on purpose. The block was rolled back in silence, and its second half was saved.
  Python 3.15's `ExitStack` finds `__exit__` in another way, and `test_a_stack_that_is_dropped_loses_nothing_in_silence` failed there until that was known too.
  Such a block now goes on. A block inside it is refused, since a stack that was cut short looks the same. A block that never began also made the guard forget earlier reads.
- **Cost:** None that showed: a block with a read and a write took 1.1-1.2 ms of CPU before and after, in two runs on a busy machine. It relies on CPython's counting of references.

## Wrappers (partly open)

- **How it shows:** A wrapper such as `contextlib.contextmanager` has its own `__enter__` and `__exit__`. If the handler raises there, its block stays open for as long as the traceback keeps the wrapper.
  Blocks in that time are inner ones, and were lost with it. The connection gets no call.
- **Fix:** Once the wrapper is freed, the loss of those blocks is raised, [as for any generator](generator-undoes-finished-blocks.md). The test is `test_a_wrapper_that_is_cut_short_loses_no_later_sale_in_silence`. They are not saved.
- **Attempt, undone:** A block kept the frame whose `with` statement had entered the wrapper, and asked its table of exception handlers whether it was still in that statement. Twelve ways of cutting a wrapper then lost nothing.
  But a review, by another model, showed that the frames kept the wrapper alive. So one that held a lock kept it for good, where before it was freed with the traceback, as it is in most programs.
  A frame takes no weak reference, and one that is looked for on the stack may only be suspended.

## In 0.7

The weak reference is gone. A block that is cut short before the first line of `__exit__` stays open, and the next block is refused, since [blocks do not nest](../blocks-do-not-nest.md). `transact` has no such moment.
