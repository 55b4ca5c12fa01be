# Another thread's `commit()` saves half of a block, as on a file

- **Found by:** An independent test of the clients, by a model, by reading. A test then showed it.
- **How it showed:** Two threads shared a `fencepost.connect` connection. One called `commit()` during the other's `with` block, which then raised. The block's first write stayed.
- **Cause:** Threads that share a connection share its transaction, as in `sqlite3`.
- **Attempt:** `commit()` waited for another thread's block, and only if that thread had itself written in it. The block was then whole.
  But a block that writes and then waits for a worker that commits hung for 30 seconds and failed. It is a common way to use `with connect() as db:`, so that was undone.
- **Why no rule helps:** Both programs make the same calls until the commit returns. One needs it to wait, and the other needs it not to. Returning with nothing saved would confirm a write that the block may still undo.
- **Tests:** A local file does the same, so it is a line in the manual, and has no test. `test_a_block_may_wait_for_a_thread_that_commits` is the sound program.

## In 0.7: refused

While a block is open, `fencepost.connect` refuses whatever would end its transaction from another thread or task: `commit`, `rollback`, those statements, a script, and a setting that commits. A rollback had let the block go on and save its second half.
A block that waited for a worker's commit now gets that error. `test_the_commit_of_another_thread_saves_no_half_of_a_block` tries each way.
