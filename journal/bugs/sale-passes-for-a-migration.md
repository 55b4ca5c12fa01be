# A sale passed for a migration

**Found by** a model that read the manual's warnings for wrong results under defaults.

**Cause.** All that one request commits is one commit, and a commit that alters a table gives all its rows the origin `migration`. So consumers left out a sale that had a transaction of its own.

| option | why not |
|---|---|
| A commit for each transaction | A request has one id and one outcome, and recalls and replays rest on that. |
| Refuse only rows of tables that the request does not create or alter | `ALTER TABLE sales ...; INSERT INTO sales ...` is the same bug. |
| **Refuse a request in which one transaction migrates and another changes rows** | Chosen. |

The header's two counters say whether a transaction committed, and changed the schema. So one that rolls back does not count, and nor does a `DROP TABLE IF EXISTS` that finds nothing.

**Cost.** A script with `ALTER TABLE` and then an `UPDATE` now needs `BEGIN` and `COMMIT`, and the error says so. The shell could cut such a script into requests instead, but its `UPDATE` would then count as sales.

**It refused too much.** A model that tested the fix piped scripts of the form that Prisma and drizzle-kit generate into the shell. They rebuild a table with no transaction, so their `INSERT ... SELECT` counted as a sale.
Following the error's advice failed too, as `BEGIN` at the top disables their `PRAGMA foreign_keys = OFF`.
Exempting every table that the request creates would let the first sale of a new table pass. So the request must also alter or drop a table of that name, and the `INSERT` must reach no other table.
Rows put in a table that the same request has dropped or renamed and made again thus count as the migration's. A rebuild that the shell cuts into two requests between its `CREATE` and its `INSERT` is still refused.

**Tests.** `test_a_sale_cannot_share_its_commit_with_a_migration`, `test_a_script_may_rebuild_a_table_without_a_transaction` and `test_a_sale_does_not_pass_for_the_rebuilding_of_a_table`.
