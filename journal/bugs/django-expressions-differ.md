# Two of Django's expressions gave other values

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** `Reverse` of `Lag` was always `None`, and that of `Count("*")` was 1. 28 March less 36 hours was the 26th, and in Django's own backend the 27th.
- **Cause:** `Reverse` is a subquery, which takes a window, or an aggregate of no column, for its own. A date was moved from midnight, where Python takes only a duration's whole days.
- **Fix:** `Reverse`, `StdDev` and `Variance` refuse such an argument. A date moves by the whole days of each duration in turn.
- **Test:** `test_what_a_node_cannot_do_says_so`, `test_a_date_moves_by_whole_days_as_in_python`.
- **Cost:** Those queries raise `NotSupportedError`.
