# An open attempt kept commits that nothing counted

- **Found by:** a reading of the code, by a model. It was not shown on real nodes.
- **How it would show:** An attempt counted as 1 KiB. It kept the commits that were queued when it got its turn, for up to 10 minutes, and a session may have 32,768 attempts.
- **Cause:** Those commits belong to the attempt's view, of which the node's budgets knew nothing.
- **Fix:** Past 4 KiB they count among the client's feeds and sessions, when the attempt opens and after each read. Without room, the call gets `overloaded`.
- **Test:** `the_commits_that_open_attempts_keep_are_counted` in `node`'s `faces` tests, with a scripted engine.
- **Cost:** A sum over those commits for each attempt, and a lock for one that keeps more.
- **A regression,** found by a model's reading: attempts each counted the commits that they shared, so 100 tills behind 1 MiB were refused on a small node. Each commit now counts once, in `node/src/api/kept.rs`, at the cost of a look-up for each. The test is `commits_that_attempts_share_are_counted_once`.
- **What is left:** The turns of a node's own SQL are not counted so.
