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

**Test.** `test_a_sale_cannot_share_its_commit_with_a_migration`.
