# The state at a past time changed in a takeover

- **Found by:** a review of the design, and then shown by a check of a record under faults, both by models.
- **How it showed:** A sequencer was cut off from its peers. A read there as of a time just past gave one LSN, and later the next.
- **Cause:** The successor dated commits while the old lease ran. A lease proves only that none was acknowledged.
- **Fix:** A successor dates no commit before the moment at which it may speak.
- **Test:** `a_successor_dates_no_commit_within_the_earlier_lease`.
- **Cost:** Such a commit is dated up to 330 ms later, and still before its acknowledgement. Nodes whose times of day differ can still change such an answer.
