# An independent check of head office's commands, and of deploying

A model that had written none of the code used [`revert`](revert.md), a chain's totals, the tutorial and [the release's packages](packaging.md), by the manual. It did not read the Rust source.
It ran debug builds as separate processes on a busy machine: one of about c7048755 for head office's commands, and one of about ab9b3605 for the rest.

**No fault made `revert` lose a sale or apply twice. Ordinary schemas did make it lose or change one, with exit code 0.** It was rebuilt, and [checked again](#the-rebuilt-revert).

## What it found in `revert`

Each of 50 small schemas got a commit with a note, later sales, and a revert. A twin shop got only the sales, and the two were compared.

| find | how it showed |
|---|---|
| 1. Triggers and foreign keys' actions changed rows that the commit had never touched. | A trigger on deletion removed a later sale. `ON UPDATE SET NULL` emptied one. Putting deleted sales back took their stock a second time. None was listed. |
| 2. It compared values, and SQLite uses ids again. | A later customer's paid basket became unpaid. A later sale was deleted. A deleted order's lines went into a later order with its id. A deleted sale stayed away, unlisted, because a later one looked the same. |
| 3. A key under `NOCASE` whose letter case had changed lost its row. | The row was deleted, and listed as "deleted since". |
| 4. A direct change of a full-text table that a trigger also fills was passed over. | It was neither undone nor listed. |
| 5. It went by names. | After two columns had swapped names, prices went into the stock. After a table was renamed, rows went into a new one with the old name. |
| 6. It did not see that a restore had undone the commit. | It undid a later sale that gave the same count. |
| 7. It did not see that a restore had undone the revert. | It said `done`, with the wrong prices live. A fork of such a shop said `none`. |
| 8. A column that was added later did not count as a change. | An inserted row was deleted, although a sale had written that column. |
| 9. A commit with 30 MB of rows could not be undone. | The error told of a body's 16 MiB, and said "send several". Nothing changed. |
| 10. A script that gives its own note is not found under its name. | The command failed with "no commit". |
| 11. After an erasure, a shop whose commit was gone counted as "without that note". | Under `--prefix` the exit code was 0, with the wrong prices live. |

Lesser ones: a row with a NULL key was not put back, some rows were listed with false reasons, and rows that had swapped unique values could not be undone. A changed key with a later sale left both rows, which was listed.
A note covers its whole commit, and so all that one request has committed, even outside its `BEGIN`.

## What it found elsewhere

| find | how it showed |
|---|---|
| 12. A token that covers fewer shops than `--prefix` gave a partial total. | It printed 23 for 26, with exit code 0. `revert` passed those shops over too. |
| 13. A query's own column `volume` was hidden by the shops' names. | `sum(volume)` gave 0.0. |
| 14. A misspelt column in double quotes was a string in `--then`. | `sum("nn")` gave 0.0. Also, `results` has no affinity, so `n = '1'` found none of the rows that a shop finds. |
| 15. `--then` was ignored without `--prefix`, or if empty. | The exit code was 0. |
| 16. `erase` failed in the chart's pods for a shop with a full-text index. | Their root is read-only, and they had no `/tmp`. |
| 17. The shell did not wait for a token's file that was empty for a moment. | It failed at once, because the token that it had read last had expired. |

## What held

| area | record |
|---|---|
| The tutorial | Every block gave its output, on other ports, and no sentence was unclear. Its installing was left out. |
| Faults | Eight tills sold in 12 shops on three nodes, with a bucket of 20-80 ms. Nodes were killed with their disks or paused, and the bucket failed or lost replies, 52 times in all. Each of 117 rounds of `migrate` and `revert` ran beside a copy that was killed, frozen or left running. Each undo applied once, and all 4,789 acknowledged sales were there once. Two of the four runs had two nodes of 0.6. |
| Totals under those faults | Each had all 12 shops and every sale acknowledged before it, or failed and printed nothing. So it did with a missing table, other columns, a volume that is no database, and erased history. 800,000 rows took 2.5 s. |
| Schemas | Keys of several columns, generated columns, 1,500 columns, UTF-16, odd names and values, full-text indexes that triggers fill, and cascades two deep. A later row that stood in the way of a constraint failed the shop, with nothing changed. 45,000 rows took 0.9 s. |
| Slips | Wrong notes, tables, prefixes and times, and tokens that only read, got clear errors. Dry runs counted rightly and changed nothing. `revert` worked on a recovered backup. |
| The chart | Two hubs, two other nodes and the backup ran from the release's image with the rendered variables. Each had a read-only root and a network namespace of its own, and names came from a hosts file. They found each other, passed the readiness probes, and served TLS under the Service's name. |
| Pods that die | Both hubs died with their disks and came back at other addresses, with their names 10 s late. One then did so twice within seconds. `erase` named only a pod that was paused, and succeeded once that woke. All 1,143 sales were saved once, and the longest gap was 4.3 s. |
| Packages | The checksums matched. The wheel, in a new environment, sold through SQLAlchemy and the extension. |
| Tokens | The one for metrics got 403 on ten other routes. `follow`, a worker, `replica`, `sink`, `migrate` and `revert` outlived tokens of 6-8 s. The feeds missed no commit, although a node was killed. |
| Alerts | The shipped files ran in Prometheus. Nothing fired on a sound cluster. A new index and an outage of the bucket each fired theirs. |
| The status page | It drew in a browser. Its route listed a slow shop, a blocked shop and a paused node. |
| The warning for an index | In ten cases, it came exactly when the extension could no longer write. |

The checker noticed a lost sale, a second undo, a wrong price and a partial total that were put into its record.
Its rule for totals was wrong at first, since it counted stock in rows that the script deletes for a while. Every difference was a multiple of those rows' stock. The query then left those rows out, and both runs were repeated with the same seeds.

## The rebuilt revert

A build of about fbf6411f got the same cases, and 21 more. Finds 1, 3, 4, 6, 8, 12 and 13 are fixed, and so are most of 2, 5, 11, 14 and 15. Find 9 has a clear error, and the manual tells of 7 and 10. Finds 16 and 17 were open. With `TMPDIR=/cache`, that `erase` succeeded.

In that build, these still ended with exit code 0 and no line for the wrong row:

| find | how it showed |
|---|---|
| 18. A count that a later sale had moved to its value before the commit passed as undone. | The commit added one, and a sale took one. The stock stayed at 49, and should be 48. |
| 19. One commit renamed a table, and made another with its name. | Rows went into the new one. |
| 20. One commit deleted a row, and inserted another with its id. | That looks like an update, so the later row lost a value that was the same as the commit's. |
| 21. A reference that was put back led to a later row with the parent's id. | It did so after `SET NULL`, within one table, and over two commits with one note. Only the parent was listed. |
| 22. `RAISE(IGNORE)` swallowed an insert. | The row counted as inserted. |
| 23. A direct change of an R-tree that a trigger also fills was passed over. | As in find 4. |
| 24. A total that a trigger keeps was wrong after an undo that left a row. | It was 0, beside a sale of 5. Only the sale was listed. |

A shop with one erased and one kept commit of the note still counted as `reverted`, and an empty `--then` was still ignored.

Triggers kept their text and their order, and a full-text index stayed sound. Forty reverts that raced 24 changes of a trigger put no old one back.
Five more runs with faults had 164 rounds and 7,077 acknowledged sales, and lost or doubled none. In one, triggers kept the stock and two tills used the extension. Two had nodes of 0.6.
In the first, the checker counted no undo, because it did so by a trigger. It then counted them in the log, and that run was repeated.
Beside 0.6, one `revert` failed for two shops during a fault, and the next mended them. Its reason was not kept, and a further run did not show it.

## A second reading of b2b3ca9f

That commit lets the independent checks accept gaps in ids. They are as strict for what the manual now promises: ids rise, and all else is compared exactly.
Both new doctored records are caught, and neither is if `next_id` accepts every claim. Three things are not covered:

- No run has a serial volume, so these checks no longer hold such a volume to having no gaps.
- The bank takes the number that a teller was told, and never reads the one that was stored.
- The branches for the bank and the ledger have no doctored record.

The bound of four ids for a commit is the test's own, and loose. One run's busy shop had 379 ids for 376 sales.

## Not tried

- Kubernetes, a container engine, real DNS, Grafana, the Prometheus Operator and systemd.
- The chart with log buckets, a role, zones, persistent disks or limits on memory.
- `upgrade --finish` beside a dead or paused node of 0.6. A replaced and a paused node of this release did not hold it up, as both were listed as reading the new format.
- The targets for 1,000 and 14,000 shops, long histories, and a retention by time.
- The list of the fullest volumes, which that build lacked, and the alerts on consumers, lanes, certificates and log buckets.
