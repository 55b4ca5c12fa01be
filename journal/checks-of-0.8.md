# Independent checks of 0.8

Each check was made by a model that had not written the code, on real processes, on a machine that other work kept busy. Each find has its file under [bugs](bugs/README.md), or a row in the [known issues](../docs/known-issues.md).

## Before the fixes

These ran on 0.7.0 with the fixes that had missed its release.

| part | what ran | finds |
|---|---|---|
| The core | 16 records with 81,328 commits under 587 faults, now with tokens, backups, upgrades, erasing, log buckets, `revert`, sinks, damaged objects, zones and MinIO. Its rules name 175 of 518 promises. It caught 29 of 29 spoilt records. | 2, both about damaged objects. No loss. |
| Clients and connectors | About 550,000 row events under 185 faults, to Parquet, a hook, a mock of Kafka and the replica. 4,351 sales through the extension beside SQL over HTTP. Its checkers were not shown to catch a fault. | 6, none with a fault. |
| The operator's tools | 13,078 sales beside backups, recoveries, forks, restores and retention, under 29 faults. An upgrade from 0.6 and back. | 7. The shell lost values before a `DROP COLUMN`. |

The new rules of that record are not yet in `tests/independent`.

## Of the fixes

| group | finds | what became of them |
|---|---|---|
| Locks | 6 | Three are fixed, two in part, and one is only stated in the manual. |
| Locks, after those mends | 2 | One is fixed: a row that its reader deletes was not held. A waiter still keeps the gate. |
| Clean stops and leases | 4 | All were new in this release, and are fixed. Two cures have a smaller stall of their own. |
| Python | 5 | Fixed, as are three ordinary uses that the first fixes had refused. |
| `revert`, and the guards of copies | 9 | Fixed. Some converted values and a refilled index can still pass. |
| Log buckets | 3 | All were new in this release, and are fixed. One let a snapshot pass for the original, which lost commits. |
| Erasing | 6 | Four are fixed. |

**Nobody has checked the last mends of any group.** Every check of a first fix found something, so these are likely to have bugs too.
Two checks of locks in a row each found a new way past one. If a third does, `BEGIN IMMEDIATE` should become one writer at a time for the shop.

A record of SQL on three new seeds, with 11,462 commits, broke no promise. That was before the mends of locks and leases.

## Of the work on speed

Four more testers, each a model, ran it as it was written. Each find has a script and a control.

| part | build | finds | what became of them |
|---|---|---|---|
| Locks | af82fe8a | 6 | Two let a second till past a lock, two saved a time after a later one, and two were needless waits. All are fixed, but for one wait that is only stated in the manual. |
| Faults and crowds | af82fe8a | 4 | A `COMMIT` succeeded after a refusal with nothing saved, as in 0.7. The others refused or failed sales, and two of those were new. All are fixed. |
| The order of ids and times, after those mends | 973c9f00 | 3 | A time still went back. Two were new with the mends: near tills starved distant ones, and the shell sent requests that a node refuses. All are fixed. |
| Refusals and overload, after those mends | 00d5dbf9 | 5 | A slow shop went on refusing after a crowd had left, and a crowd on one row stopped its shop's other rows. Both were new. As in 0.7, a reader was told an LSN and then shown a later row, a young Rust client queued 45 s of work, and a note hid the error that had undone its sale. [The reader](bugs/reader-told-an-lsn-before-its-first-lock.md) and [the note](bugs/note-hides-the-error-of-its-sale.md) are fixed, and [the slow shop](bugs/refusals-outlast-the-crowd.md) in part. [The crowd](bugs/crowd-shuts-out-other-rows.md) and [the client](bugs/young-client-queues-too-much.md) are open. |

None reported the loss of a saved sale. Both checks of mends found bugs that the mends had made.

No tester has tried the mends of those last two checks, a loop's load by CPU time, or the fixes for [a cold node](bugs/cold-node-stalls-a-contended-page.md) and [a spinning feed](bugs/large-feed-spins-on-late-volumes.md). Only one seed of the simulator guards the latter.
The outside record of clients' requests ran on twelve new seeds of 00d5dbf9. Seven passed, four showed the reader, and one the note. It has not run since their fixes.

## Leads

Each was seen once, or only by reading.

- A plain `BEGIN` that uses its first `UPDATE` as a mutex takes no lease on a busy shop. Once it was answered after a rival had got in.
- One prompt `BEGIN IMMEDIATE` in a load like an ORM's failed its replay with no fault.
- If a stopping sequencer's successor stops too, it waits for open transactions twice. One such stop took 12.2 s, and a sale failed.
- A frozen sequencer was replaced only after 4.2 to 4.7 s in four of six freezes in a row.
- A change of log buckets loses SQL's locks as a crash does.
- `fencepost_id`, after an error that rolled its transaction back in the same request, may hide that error as a note did.
- `tests/independent/bank_checks.py` reads a withheld LSN as 0, so it may count too many transfers as passed by a commit.
- A warm Rust client held 6 s of work through an overload, where the manual says half a second.
- When a crowd arrived at a fast shop, 28 to 92 sales that had begun failed with `UNAVAILABLE`.
- With several Kafka brokers, a sink may blame a small row for "too large".
- While a manifest is damaged, `backup` goes on copying consumers. After a recovery, `--confirm-all` says that all may go on, and their feeds get `diverged`.
- Twelve `erase` commands at once gave the advice on `--gone` for healthy nodes.

The observer in the nodes' SQLite has changed, and so has its `VACUUM`. `scripts/test-sqlite` has not run since.

## Tests that changed

A second reader, a model, compared each with the test that it replaces.

| tests | verdict |
|---|---|
| Of silent clients, crowds and latches | Four were weaker at first, and got their cases and upper bounds back. The tests of learnt patience went with that rule. |
| Of Python's blocks and `PRAGMA foreign_keys` | Two were weaker, and are restored. |
| Of `revert` | One lacked the case of an unknown outcome, and is restored. It and another stand in for two outside scripts, which wait for a `COMMIT` that the command no longer sends. |
| Of a failed `RELEASE` | Stricter. |
| Of salvages and copies, and the model `layouts` | As strict or stricter. |
| Of a `VACUUM` before `erase` | Stricter on content. Three lost checks are restored. |
| The outside script in which a reader is told two LSNs | It now checks nothing, since no first LSN is given. The reader found the remedy right on 108 transactions. |
| Of a lock that a crash takes, and of a damaged setting of log buckets | As strict or stricter. |
| `two_programs_that_have_deadlocked_are_kept_apart` | Looser by one victim, as one seed has four. Stricter in that none may begin after the first deadlock. |
| `test_only_a_rival_fails_an_open_transaction_when_its_sequencer_changes` | It kills the sequencer, since a clean stop now waits. The reader saw no test of a clean stop beside a transaction that is silent or has only read. |
| Of a write through a second connection | **Weaker,** by the new 5 s. An insert there now waits, and no test says how that ends. |
| The new upgrade from the real 0.7 | Too lenient at first, as it retried `SQLITE_BUSY` also while a new node stopped. It now excuses only a sale that began before a node of 0.7 had stopped. |

Nobody compared the two tests of a feed's shelf and lots, which were only renamed, nor `test_tills_do_not_deadlock_when_the_first_of_their_locks_becomes_shared` by its name.

### In the work on speed

Another model, which had written none of it, read each change to an existing test from eab9980c to af82fe8a. Where it was in doubt, it ran the old test on the new build.

| tests | verdict |
|---|---|
| `a_hold_out_of_the_order_is_a_risk_though_nobody_else_is_there`, and the habits' tests of the gate | They went with the old gate. Nothing then showed that a blind write out of order is a risk, or that a program with no company is judged. The first is restored for the new gate, and shows both. |
| `only_locks_that_are_taken_out_of_order_count_as_a_risk` | As strict. Its successors count waits at the gate and deadlocks, and no longer an inner signal. |
| `two_programs_that_have_deadlocked_are_kept_apart` | Stricter: at most one deadlock for four, and a bound on the wait. |
| The scheduler's rule that no two hold one lock | Looser than its new rule needed. It let a second lock pass any reader that had ever sent its commit. That commit must now still be on its way. |
| `test_a_program_that_reads_before_it_writes_takes_the_gate_too` | It now shows the node both orders first, so it no longer covers a new program. The old test still passes, but only if no step takes 0.5 s. The scheduler's own tests cover a new program. |
| `test_a_lone_begin_immediate_does_some_of_the_waiting_in_a_long_line` | Deleted with its mechanism, and the old test fails. Its purpose holds. With 40 to 100 tills on three rows in any order, no transaction failed. With 130 and 180, the only error was `OVERLOADED` with nothing run. |
| `test_a_till_that_waits_for_a_paused_one_stops_no_sale_of_another_table` | Stricter, as it was expected to fail. Its wait rose from 1.5 s to 3, which still ends before the pause does. It also passed with 1.5 s. |
| `test_a_row_is_one_tills_alone_however_it_and_its_rival_come_to_it` | Stricter, since a step that helped the old gate is gone. |
| `test_a_shop_without_feeds_of_rows_gets_none_attached` | As strict. A late feed's rows now count as attached, so it demands that nothing is decoded before the feed, and each commit once after. |
| `test_nor_one_in_a_wal_that_is_beside_another_path` | It no longer imports a closed database through a hard link, which [is now refused](bugs/import-misses-a-dead-programs-wal.md). The check against a loss is the same. |
| The budget's queue of 11 requests, now 9 | As exact, with an eighth reserved. |
| Of a change of unit, a trigger's copy, a dead program's `-wal`, a damaged consumer, a hook's scheme, versioning, the observer and the pages' ages | As strict or stricter. Four had been expected to fail. |
| Three planted faults of the old gate | The old code is gone. Four faults in the new gate and order take their place. |

On a release build of af82fe8a, 71 of the 73 outside scripts of losses, wrong answers and leaks passed. The other two are those that wait for `revert` to send `COMMIT`. Copies that wait for its commit's note instead passed too.

### In the fixes after it

A third model read each change to an existing test or model from af82fe8a to 8c97757d. It had written none of them.

| tests | verdict |
|---|---|
| `test_a_request_may_commit_and_leave_a_transaction_open` | Weaker at first. It no longer showed that an open write stays hidden beside its request's commit, nor what becomes of the old request. Both are restored: that is refused, and saves nothing. |
| `test_random_sql_gives_the_answers_of_a_local_database` | Looser than the new rule needed. It left no write open after a query or a `ROLLBACK` either. It now cuts only a request that may commit. |
| `test_no_mutex_is_taken_after_a_commit_in_its_request` | Stricter: eight writes under three kinds of beginning. |
| `test_it_does_not_renumber_rows_under_an_index` | Stricter. The refusal went with its reason, and the rowids must now hold with no index to keep them. The refusal for a node of 0.7 has its own test. |
| Three of `revert` | As strict, since a till's `VACUUM` still renumbers. But none had a table without a key under a node's, and a new test does. The random histories now have only a till's. |
| The model `streams` | Stricter. A refusal may now only ban the commit, and the `COMMIT` of a sale that has lost a part must fail even if it saves nothing. |
| The model `cancelled`, and the story of a lost statement | As strict. No `COMMIT` follows a refusal any more. The model's other start still sends one against the ban, at any time. |
| The client's tests of overload | Stricter: a queue of 200 for 2,400, gone in 1 s for 12. The test of a full queue fills it another way, and demands the same. |
| The scheduler's model and its planted faults | Stricter. Its checks stay, with three more kinds of step and five more faults. Two ways to ask now exclude each other only about one key, and a new case bounds that from both sides. |
| `a_turn_is_ordinary_if_its_waiters_share_no_page` | Only renamed. A new case shows the new rule. |
| The upgrade from 0.7 | Stricter, as above. |
| `test_a_sink_goes_on_beside_a_segment_that_goes_while_its_node_runs` | As strict. It waits for a first file, and must still fail by an assertion. |
| Of holds, schedules of faults, lanes and places | They only gained cases, or share a helper. |

`test_sql_overload.py` has not changed.

### In the last fixes

A fourth model read each change to an existing test from 8c97757d to 2f262ea1, and ran none. It had written none of them.

| tests | verdict |
|---|---|
| `a_shop_at_three_times_its_capacity_saves_that_capacity_and_is_soon_as_quick_as_usual` | Weaker at first. It lost its case of 60 ms a sale, because such a shop [misses the target of 5 s again](bugs/refusals-outlast-the-crowd.md). The case is back as a test of its own, which must meet the other demands and is expected to fail only that one. |
| `the_commits_under_a_turn_count_until_it_ends` | As strict. It keeps its sent transaction while it waits, so a charge that stayed would fail it after 120 s. As before, other tests' memory can satisfy its first assertion. |
| `test_a_request_may_commit_and_leave_a_transaction_open`, as restored | Stricter. Another stream sees neither the open write nor any part of the refused request. |
| `test_random_sql_gives_the_answers_of_a_local_database`, as restored | Stricter. It cuts a request only if a `COMMIT` or a lone statement that it drew comes before the open `BEGIN`. |
| Of `revert` after a node's `VACUUM` | New. It fails if the pushed row is left, or another is changed. |
| Of holds, warming, notes, readers' LSNs, the shell and the Rust client's queue | They only gained cases, or share a helper. |
