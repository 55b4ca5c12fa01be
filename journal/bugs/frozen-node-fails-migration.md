# One frozen node failed most shops of a migration

**Found by.** An independent test of `migrate`, by a model.

**How it showed.** With two healthy nodes, shops failed at their first error.

**Cause.** The timeout ran from a step's start, so a build used it up. Each shop also found out by itself that the node
was frozen.

**Fix.** It runs from the first failure, every node gets a try, and all streams share which node to prefer.

**Test.** `tests/commands/test_command_outcomes.py`: `test_a_node_that_uses_up_the_timeout_does_not_fail_a_migration`.

**Cost.** With every node frozen, a shop fails after 20 s for each.
