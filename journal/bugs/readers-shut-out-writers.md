# Readers and leaked streams shut out writers and other volumes

**Found by** independent tests of SQL and of the guards, by a model.

| how it showed | cause | fix |
|---|---|---|
| A token that only reads held the turn for 5 s at a time. | `pragma_optimize` takes the write lock though SQLite calls it read-only, and a stream with that lock got a turn. | Such a token never gets a turn, and its request ends if its stream has the lock. |
| One volume's idle transactions took all 1,024 places, or all memory. | There was one count for the node. | A volume must leave as much free as it takes. Tokens that only read count apart, and together get half. |
| Reports kept interactive sales waiting for seconds. | `BEGIN` and `describe` queued for a reader's place. | A writer's requests that read no rows have places of their own. |

**Test.** `test_sql_shares.py`.

**Cost.** One volume can have 512 open transactions on a node, where it could have 1,024. An idle transaction drops a cache of over 1 MiB that it inherited. Not measured.
