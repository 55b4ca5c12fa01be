# One volume's commit came between the parts of another's

- **Found by:** a model that read the table of cursors. `follow --prefix --detail changes` then showed it in two of three runs, with commits of 12 MB beside small ones.
- **Cause:** The table adds a current volume's commits to a feed without asking the feed, which may be loading the next part of a large commit. The manual promises those parts in a row.
- **Fix:** A feed takes no offer while its last event had `more`. It gets that volume's cursor back, and sends the commits itself.
- **Test:** `tests/test_feed_parts.py`.
- **Cost:** A volume that commits meanwhile leaves the table and joins it again.
