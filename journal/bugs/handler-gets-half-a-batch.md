# A handler of `follow --exec` got half a commit, or half a line

- **Found by:** a test of the new option by a model that had not written it. No cursor moved too early in any of these.
- **How it showed:**
  - After the nodes restarted during a commit of 80 MB, a batch ended inside that commit, in 4 runs of 4.
  - When `follow` was killed, its handler read 64 KiB and then the end of its input. `cat >> file` stored half a line, and exited with 0.
  - A kill left half a line in `follow > file` in 2 runs of 25. The next run appended its first commit to that line, so no reader could parse it.
- **Cause:** The batch assumed that a commit's parts follow each other, but in a feed without rows other volumes may come first after a reconnection. And a thread of `follow` fed the pipe, so it died with it.
- **Fix:** Each commit that has come in part waits in a file of its own, and joins the batch with its last part. `cat` feeds the batch from a file, and outlives `follow`. A run that appends to half a line ends it first.
- **Options:** The client could pass over other volumes until the commit is whole, as it does for rows. That changes every feed for one command's sake.
  The file itself as the handler's input needs no process, but [hides whether it was read](../follow-handlers.md).
- **Test:** three in `tests/commands/test_follow_handlers.py`, from `test_a_handler_gets_all_of_its_batch_though_follow_is_killed` on.
- **Cost:** One more process and a temporary file for each batch. With `--batch 1`, 100-104 commits a second against 140-146; with full batches, 20,000-36,000 against 20,000-38,000.
  Those are three runs in turns, of a debug build against a release build, on 32 cores at a load of 130.
