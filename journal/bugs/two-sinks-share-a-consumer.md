# Two sinks under one consumer's name take rows from each other (open)

- **Found by:** an independent test of the clients and connectors, by a model.
- **How it showed:** A sink to a folder and one to a hook had the same `--consumer`. The hook never got the rows that the folder had.
- **Cause:** A hook or a topic keeps no cursors, so the consumer's stand for what it has confirmed. The consumer does not know whose they are.
- **Narrowed:** The likeliest way to get there, [a hook without its scheme](hook-without-a-scheme-is-a-folder.md), is refused.
- **Why the rest is open:** To the cluster, a second target looks just like the first at a new address. Hooks move, brokers are renamed, and many URLs hold a secret that is rotated. Each of those must go on from the old cursors.
- **Thought through, and not built:**
  - A digest of the target, stored with the consumer. It would stop every such sink at its restart until the operator passes a new option, and also one whose first URL was mistyped. That is a feature, with a new call to the nodes.
  - Storing only the kind of target. That needs the same call, and misses two hooks.
  - A sink that stops when another moves its cursors. A replaced sink and its successor overlap on purpose, and two runs with `--once` never meet.
- **Test:** `test_a_second_target_takes_no_rows_from_the_first`, which is expected to fail.
