# Python's blocks do not nest

## The problem

In 0.6, a `with db:` inside another was a savepoint. So a block could end well, and be lost later with the outer one. Python cannot tell a real outer block from a [generator that waits in one](bugs/generator-undoes-finished-blocks.md), or from one that [a signal has cut short](bugs/signal-leaves-a-block-open.md).
To guess, the connection kept a weak reference to each `__exit__`, read its caller's frame, and tracked writes by depth. Three reviews each found new ways through, and four tests were still expected to fail.

## Options

| option | result |
|---|---|
| Savepoints, with more guesses | Two attempts saved half transactions. |
| An inner block commits, as on a file | It saves the first half of the outer one. |
| An inner block is refused, and undoes the outer one | A connection would heal after a signal. But a program that catches the refusal could then write the outer block's second half by itself. Not built. |
| **An inner block is refused, and the outer one goes on** | Chosen. The refusal comes before any write, and needs no knowledge of who holds the block. |

`transact(function)` is the same block with both ends in one call, so no generator or signal can leave it open. It runs the function again after a lost turn. Three refusals keep that safe:

- The function may not end the transaction, or a second run would repeat what the first had committed.
- The connection may have no earlier writes or transaction of the program's, which a second run would lack.
- Reads from before the call still count in each run, and their refusal is not tried again. A plain loop would have forgotten them at its first rollback, and written the stale value.

## What it costs

Programs that nest, or that commit a block from another thread, get `ProgrammingError`.

A signal's handler can raise before the first line of `__exit__`. With a timer that cut sales short at random, that happened for 5 of 14,254 signals, in one run on Python 3.11.
We first took out the weak reference that had ended such a block, and left it open. But with `isolation_level=None`, later lone writes then joined it and looked saved, which 0.6 did not allow.
So the reference is back, without its callback or its look at the caller's frame. The connection's next call finds that the statement is over, rolls the block back, and raises.

A lone write beside a generator that waits in a block [is refused](bugs/write-joins-anothers-block.md).

## Tests

Tests of inner blocks as savepoints went with the mechanism. Each way to lose a block has a test of its refusal in `test_connect_generators.py`. The random orders of blocks now demand more: exactly those that end well are saved, at once.
The test that raises at every step of a block runs for `transact` too.
