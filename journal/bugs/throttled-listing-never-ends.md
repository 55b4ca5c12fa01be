# A long listing never ended while the bucket throttled

- **Found by:** an independent test of the operator's tools, by a model. The audit had made it matter.
- **How it showed:** With 25,000 objects under `lanes/` and one request in five throttled, no lane was taken for over a minute after a start of all nodes.
- **Cause:** A page that failed started the whole listing again.
- **Fix:** A later page is asked for again, up to eight times.
- **Test:** `a_listing_repeats_a_later_page_that_is_throttled`.
- **Cost:** Those repeats are outside the budget of repeats. The audit still lists all of `lanes/` for each lane.
