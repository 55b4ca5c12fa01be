# A copy dropped history at once if a consumer had held it

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** History that a consumer had held through a pass expired 12 s after a copy was put back, and not one retention later.
- **Cause:** The check by the bucket's clock left out the segment that a pass had made, though a cursor may have kept commits in it.
- **Fix:** That segment is left out only if no cursor held it back.
- **Test:** `commits_that_a_cursor_held_through_a_pass_still_go_by_the_buckets_clock`.
- **Cost:** While a cursor holds a shard's history back, its passes come once in a retention and not four times. So history can stay up to one retention longer.
