# An open attempt kept commits that nothing counted

- **Found by:** a reading of the code, by a model. It was not shown on real nodes.
- **How it would show:** An attempt counted as 1 KiB. It kept the commits that were queued when it got its turn, for up to 10 minutes, and a session may have 32,768 attempts.
- **Cause:** Those commits belong to the attempt's view, of which the node's budgets knew nothing.
- **Fix:** Past 4 KiB they count among the client's feeds and sessions, when the attempt opens and after each read. Without room, the call gets `overloaded`.
- **Test:** `the_commits_that_open_attempts_keep_are_counted` in `node`'s `faces` tests, with a scripted engine.
- **Cost:** A sum over those commits for each attempt, and a lock for one that keeps more.
- **A regression,** found by a model's reading: attempts each counted the commits that they shared, so 100 tills behind 1 MiB were refused on a small node. Each commit now counts once, in `node/src/api/kept.rs`, at the cost of a look-up for each. The test is `commits_that_attempts_share_are_counted_once`.
- **A client that had left** still paid for the commits that it had been the first to keep. If the node closed it for its size, they counted as free while others kept them. A model found that by reading. The charge now passes to the newest client that keeps them, for a lock at each attempt's start and end. If that one finds no room, it is tried again whenever a keeper comes or goes. The test is `shared_commits_still_count_when_the_client_that_had_them_first_is_closed`.
- **The turns of a node's own SQL** were not counted at all, by the same reading. Their commits now count in SQL's budget, up to half of it, until the turn sends its commit or ends. They do not count after that, as each sale on its way would count all those before it. The test is `the_commits_under_a_turn_count_until_it_ends` in `sql`. It costs a sum over those commits for each turn, and SQL behind large commits meets its limit sooner.
