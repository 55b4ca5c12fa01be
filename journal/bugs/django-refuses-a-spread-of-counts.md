# Django's `StdDev` of counts was refused

- **Found by:** an independent test of the reworked Python driver, by a model.
- **How it showed:** `values("item").annotate(n=Count("*")).aggregate(StdDev("n"))` raised `NotSupportedError`, and so did `Variance` of an annotated window. 0.7 gave the right values.
- **Cause:** [The check for windows and aggregates in a subquery](django-expressions-differ.md) looked through a `Ref`, which is a column that an inner query has worked out.
- **Fix:** It stops at a `Ref`, for `Reverse` too.
- **Test:** `test_a_spread_of_counts_or_windows_that_an_inner_query_works_out`.
- **Cost:** None.
