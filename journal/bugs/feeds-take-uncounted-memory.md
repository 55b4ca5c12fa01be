# Feeds took memory that no budget counted

**Found by** an independent test of limits and access, by a model.

**How it showed.** Three things took a node of 1 GiB to about twice that: clients of `FollowMany` that sent and did not read, subscribers behind many large commits, and long lists of tables.

**Cause.** Unread calls piled up in a stream's window, which nobody looked at. A feed listed the pages of all commits of an item at once. A list of tables was in neither the feed's weight nor its decoder's.

**Fix.** A task reads the calls, and counts the window while they are not taken. A feed plans one commit at a time. Lists of tables are weighed.

**Test.** `calls_that_pile_up_behind_unread_feeds_…` in `crates/node/tests/faces/leaks.rs`, and two tests in `python/tests/test_feed_edges.py`.

**Cost.** A task and a queue for each `FollowMany` stream. Not measured.
