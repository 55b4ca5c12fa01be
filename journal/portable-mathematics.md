# One `exp` on every node

## The problem

SQLite took `exp`, `sin` and their like from the C library, and glibc [picks its routines by the processor](bugs/localtime-of-the-machine.md#what-else-a-nodes-machine-can-change). So one LSN had two answers, and an index on such a result could miss its row.

## Which implementation

The table says how many of 200,000 results differ from those of glibc 2.36 on a processor with FMA.

| option | `exp` | `ln` | `sin` | `acos` | verdict |
|---|---|---|---|---|---|
| `pxfm` 0.2.6, which aims to round correctly | 151 | 39 | 290 | 145 | It also picks its routines by the processor, and for `sin` it only "targets" correct rounding. Agreement would rest on that. |
| **`libm` 0.2.16** | 19,501 | 9,997 | 6,212 | 15,446 | Chosen. It takes the same steps everywhere. Its `exp(1)` is 2.7182818284590455, one step above the nearest real. |

The version is pinned, and a test holds a digest of 95,000 results. FTS5's ranks use the same `log`. SQLite is also compiled without fused multiplication, which an ARM build would have used. No ARM machine was tried.

## What is stored already

Tills [never write such an index](two-sqlites.md), and `fencepost import` rebuilds it. So only nodes of 0.6 or earlier have left other entries, and they go on doing so in a rolling upgrade, and on the way back.

| option | why not |
|---|---|
| Rebuild them at `upgrade --finish` | Past states, forks, restores and backups keep the old entries. Until then, nodes would still disagree. |
| Check an index before a search | It reads the whole table, and holds only until the next commit. |
| Mark new indexes in their SQL | It changes what tools for migrations compare, and a table's own `UNIQUE` has no text to mark. It is the next step if somebody needs such a search to be fast. |
| **Keep such an index up to date, and look nothing up in it** | Chosen. It needs no state. |

The price is a scan where there was a search, also for an index that only new nodes have written.

| what 0.6 has stored | what happens |
|---|---|
| An index on such a term, or on a generated column with one | It is not searched. SQLite itself finds an entry that differs when its row is deleted. `integrity_check` reports such entries until a `REINDEX`. |
| An index on a `STORED` column | Any `UPDATE` computes that column again, so it now rewrites the entry too. |
| A `UNIQUE` one | To check a new entry is to search, so such a write is refused, and so is making one. Reads, `DELETE`, `VACUUM` and an export work. |
| A partial index whose `WHERE` is decided by that last digit | Deleting a row that it wrongly lacks fails aloud, until a `REINDEX`. This was not tried. |
| A `STORED` column | It keeps its value until its row is updated. |
| A `CHECK` that demands an exact result | It may refuse an `UPDATE` of those columns, aloud. |

While nodes of 0.6 still run, they answer by their own library.

## Tests

`test_sql_mathematics.py` has a node with and one without FMA, and indexes that a real node of 0.6 has filled. SQLite's own suite was not run again with this patch.
