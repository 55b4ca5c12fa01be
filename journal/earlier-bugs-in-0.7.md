# The scripts of earlier bugs, run on 0.7

Independent checks of releases 0.2 to 0.6 left 432 scripts, each of which shows one bug on real processes. They are not part of the repository. All were run on a release build of bd66b6d9, while other work kept the machine at a load of about 100.
About half had an unoptimised extension, and the older releases that eight of them need were unoptimised too.

417 passed at once. None of the other 15 showed a regression.

| scripts | why they failed |
|---|---|
| `python_paths_lose_updates`, `python_executescript_hides_refusals`, `import_in_utf16_stops_connections` | A local SQLite file does the same. |
| `newest_slots_removed` | Somebody deletes the only copy, and every node that saw it dies. |
| `id_with_a_later_base_is_invalid` | It rules out [the refusal](bugs/id-with-a-later-base.md) that is its remedy. |
| `overloaded_client_saves_nothing` | It demands sales in every two seconds at six times capacity. On the full machine it saved almost none. On eight quiet cores it passed once, narrowly: the worst two seconds saved 4,800 a second, and it needs 4,500. |
| `exclusive_mode_in_a_read`, `failed_commit_keeps_lost_rows_in_memory`, `cut_column_makes_the_feed_differ_from_sql` | Each attaches a volume to a file or to memory, which [is now refused](extension-rules.md). The third also has a case without `ATTACH`, which passes. |
| `node_returning_get_loses_sale` | It demands receipts from a lone write with `RETURNING`, which is now refused. No sale was lost. |
| `localtime_is_that_of_whichever_node_answers` | It demands that both nodes answer or both refuse. With no time zone set, the node in UTC answers and the other refuses. |
| `returning_node_gets_erased_commits_again` | It demands that `erase` succeed while a node is paused. The command now [waits for that node](roll-call.md). |
| `past_of_a_cold_shop_never_answers`, `node_takes_fewer_prefix_feeds` | They ran out of time on the full machine, and passed on eight quiet cores. |
| `cursor_saved_after_a_removal_is_lost` | Its own proxy stopped for 3 s at each connection, to search a table of 76,000 sockets. With that search it failed 15 times of 16 beside itself, and without it passed 9 of 9. |

The six that meet a refusal have [tests in their place](loosened-tests.md).

A second reader found the tests for two of the three with `ATTACH` as strict. For the cut column, only tests in `crates/rows/tests/rows/writers.rs` cover the case without `ATTACH`, and they have no real node. That half of the script passes when it is run alone.

## The upgrade tests, side by side

The rolling upgrade from the real 0.6 passed 4 of 4 and 8 of 8 copies at once on eight quiet cores, and the one to a made-up next release 4 of 4. `test_finish.py` passed in six copies at once on the full machine.

At a load of 120 to 150 on 24 cores, the first failed in 7 copies of 8, and the second in 2. Both allow no failed sale, and their tills got `SQLITE_BUSY`, or reached a node whose drain of 1 s had ended. One copy failed before any node had been upgraded.
We put that down to starved processes, and did not trace each failure. Those copies ended before they compared the saved sales.
