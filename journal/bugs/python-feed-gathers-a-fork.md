# A Python feed gathered a whole large fork in memory

**Found by.** An independent test of large volumes, by a model.

**How it showed.** `follow()` with its default detail met the fork of a shop of 2.3 GiB. The process had 5 GB, and was still growing when it was ended. A consumer meets that commit again at each start.

**Cause.** The Python client gives each commit as one event, and a fork or an import writes every page. Only the old limit of a volume had bounded that.

**Fix.** Past 2 GiB of writes the feed raises `TooLarge`, and names `detail='numbers'` and `rows=True`. That is the old limit, so every event that could be delivered before still is. It still takes some 5 GB to get there.

**Test.** `test_a_python_feed_refuses_a_commit_that_is_too_large_to_gather`.
