# A Python feed lacked its snapshot, or joined one to a commit

- **Found by:** An independent test of upgrades, by a model, in the Rust client. A model found the second case by reading.
- **How it showed:** On nodes of 0.2, `snapshot=True` started a volume at its head with none of its rows. And if a volume was made after the feed began, a break inside its first commit asked for a snapshot, whose rows were then taken for that commit's.
- **Cause:** Nothing checked that the node knew the option. And a snapshot stayed due until a commit was whole.
- **Fix:** A node that starts such a volume past 0 is refused as too old. One that starts it at 0 sends every commit, which gives the same rows. The first part of an ordinary commit ends the wait for a snapshot.
- **Test:** The two on snapshots at the end of `python/tests/test_feed_resumption.py`, which failed without the fix.
- **Attempts and wrong guesses:** None.
- **Cost:** None.
