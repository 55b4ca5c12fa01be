# Two kinds of BEGIN let twice as many wait for one row

- **Found by:** an independent test of faults, by a model.
- **How it showed:** 300 tills changed one row, and a third began with a plain `BEGIN`. Up to half of the sales that had begun ran out of time.
- **Cause:** Each kind had a line of its own, with 64 inside. 128 sales are more than a request's time at 15 a second.
- **Fix:** They share a line. While that refuses some, only 16 need be inside.
- **Test:** `all_open_transactions_that_may_write_stand_in_one_line`.
- **Cost:** A reader that begins with a plain `BEGIN` now waits behind an overloaded shop's writers. A lone query, `BEGIN READONLY` and a token that only reads do not.
