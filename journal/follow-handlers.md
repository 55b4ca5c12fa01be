# `follow --exec`: a pipe cannot acknowledge

`follow --consumer | bridge` saved a cursor once its line was in the pipe. A bridge that crashed after 30 of 100 commits never got the other 70.
No timing fixes that: a writer can learn that a pipe has been read, but not that its lines have been handled.

## The handler

| form | verdict |
|---|---|
| One process for each commit | 327 commits a second. It remains as `--batch 1`. |
| One lasting process that answers with LSNs | Fastest, but `curl` and `kcat` do not speak it, and an answer that waits in a buffer stalls it. Not built. |
| **One process for each batch, whose exit code is the answer** | Chosen. 88,000 a second into `cat`, 58,000 into a handler that sleeps 0.1 s, and 33,000 into Python that parses each line. |

Printing into a pipe made 62,000. Each figure is one run of 30,000 small commits of 100 volumes (1,000 for the first), with a debug build, on a shared machine of 32 cores at a load of 25.

A batch is whatever has arrived, so there is no timer: a quiet feed has batches of one, and a slow handler gets thousands. Commits travel only on standard input, so no note or value can reach a shell.

- **A handler sees only whole commits.** A batch is spooled to a file first, and [a process of its own](bugs/handler-gets-half-a-batch.md) feeds it to the handler. A large commit joins it with its last part, so a trouble or a reconnection leaves no half in it.
- **Unread input is a failure.** `read line; handle` exits with 0 after one line of many. `follow` keeps the pipe's reading end too, and counts what is left in it. A program that buffers more than it handles still gets past that.
  A file as the input would be simpler, but a program that opens `/dev/stdin` anew leaves its offset at 0.
- **A worker fills its batch with `try_next`.** `next` may hand volumes over, and another worker would then repeat the batch's commits beside this one.
- **A failure ends `follow`.** Whatever restarts it already has a policy for waiting and alerts.

A file or a terminal still saves, since nothing stands between the line and its reader. A file is now synced before each save.

## The other cursors

Each was read for the same fault, and none was changed.

| cursor | moves |
|---|---|
| Python's feeds, and Rust's workers | By `ack`. |
| Rust's `Feed::save` | When the program calls it, to what `next` has returned. |
| A named consumer over HTTP | By a `POST`. A feed moves nothing. |
| An `EventSource`'s last id | In the client's memory, when the event is dispatched. The id comes after the data. A handler that must not miss a commit keeps its own cursor. |
| The sink's | With the checkpoint that commits its files, which are synced first. Its consumer is saved after that. |
| The replica's | With the file's own write. |
