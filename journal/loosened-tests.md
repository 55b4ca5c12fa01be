# A second reading of the tests that were loosened

A model that wrote none of these changes judged each one. A test came back, unless its replacement was as strict or no promise was broken.

## Changed before 0.5

| commit | change | verdict |
|---|---|---|
| 2f9673a0 | The planner's tests of thin hubs tell it their bandwidth, and one test went. | **It hid two failures.** Without that setting, the relief is taken back after each shrink delay, and links that are full only at times get none. `weak_hubs_keep_their_relief_although_the_bandwidth_is_not_set` and `links_that_are_full_only_at_times_get_relief_too` show them. [The first is fixed](bugs/thin-hubs-lose-their-lanes.md). The tests of the learned figure itself stay out, as it no longer exists. |
| e96b2245 | A slow commit's put hangs, where it was refused. | Right. A node may give a refused put up, and the test is about a commit that is saved in the end. Its assertions and times are the same. |
| 7f58dbb3 | A readiness test's outage spares the manifest. | Right. With all of `lanes/` out, the node waits for its store and never serves, so the test cannot ask it. That was tried again. |
| fde8c49a | The random SQL writes no empty blobs. | **Narrower than it had to be.** Only an index on `substr` refuses them, as the manual says and `test_rare_values.py` checks. Each seed now also runs with empty blobs and a plain index. |
| ab0685f7 | A bound on copied bytes went. | The bound could not fail, as it left out the answers to calls. **It is back** on a count of those: 401 pages for 400, on each seed. A lower bound keeps it from going blind again. |

Sixteen expected failures had gone too, in e8012b9c, 904e0387, 9afebe5c, 0d957a57 and dccce724. Fifteen are back: the stopped clock and the connection that loaded the extension pass, and the others are strictly expected to fail.
The last was `wal_checkpoint` after a note. It breaks no promise, since a note is a write, and a test shows that a file refuses the pragma after any write.

## Changed since 0.5

| test | verdict |
|---|---|
| A damaged backup | **It was weaker:** it emptied `shards/` before it looked. Now a dry run, a missing object and a damaged generation must leave nothing. Other damage may leave only the marker and sound copies, on which no node starts and the next recovery succeeds. |
| A late generation in the sweep | **It was narrower.** It now has real objects, and generations of both releases. One that came back whole may stay, as a slow move looks the same. A new test shows that it can be recovered, and expires on time. |
| A revoked token's feed | **It was weaker:** its 10 s began only after a wait of 10 s. They begin at the revocation again. |
| The age of a result that stands in for a late one | **It hid [a regression of `/readyz`](bugs/old-probe-keeps-a-node-ready.md).** Lag comes with its age, so there it is right. |
| The check of saved cursors | Stricter, but nothing showed that. A doctored record now stores a refused save. |
| `--timeout 1` for a dead node | As strict: 0.5 bounded no time, and the cause and exit code are the same. The default gave them after 29 s, within the 30 that both manuals state. |
| Exit code 2 for a token with no scope | As strict. That is wrong usage, and still no token is printed. |
| A request that is still arriving; the rotation; frames over TLS | The first two keep their assertions and times. The third now checks the errors' codes. |
| SQL's faults on `/lanes/` | As strict. Only the setting up spares the manifest, which a lone node now reads for a fresh head. |
| Writes that do not wait for an unsaved commit; the reads of `ADD COLUMN` | Looser, each as the price of a fix for a wrong answer. The first keeps the writes to other pages. The second has a bound for that table alone, and a test that no reader can do with less. |
| A block whose write is refused | The old first statement is now refused itself. The assertions are the same. |
| A fork with a wrong `base`; `-- down` in a migration; `--take-over` after a recovery | Each follows a fix, and refuses with nothing changed. |
| The relays' deposed sequencer; a source that was put back; exclusive locking; workers' shares; imports that wait for room | Each keeps its assertions. The first four have more cases, and the last only makes its bytes earlier. |

**A recovery that meets damage cannot safely delete what it wrote,** as 0.5 promised. A delete can [land after the next recovery](bugs/late-delete-empties-a-recovered-cluster.md), which uses the same keys and bytes, so no condition would stop it.
Reading the whole backup first would keep the prefix empty, but every recovery would then read it twice. `--dry-run` does that for those who want it.

## Tills that sell again

Since db213850, a test's till repeats a sale that got `SQLITE_BUSY` while its own process stood still. That is as strict only if no node can cause such a pause, as it could if a client library held Python's lock while it waited.
In a trial, six freezes of 1.2 s of all nodes, and six of the store, showed no pause, and each run failed as it should. Eight pauses of the tills passed, with three repeats. A refused sale that was saved still fails the final comparison.

It had two gaps. The watch stopped before the tills did, so any stall of their last sales passed for a pause, and so did the setting up before their first. It now runs exactly as long as they do, and each repeat is printed.

## A later reading

By a second reader, a model, that wrote none of the code. A verdict that changed no test rests on reading alone.

| test | verdict |
|---|---|
| The two sums in `bounds/sizes.rs` | As strict. Each budget rounds down by less than 1 MiB, and there are nine where there were seven. The upper bound is the same, and the other sum is still exact. |
| `end_tokens` | **It was looser,** as it killed the command. The checks still begin after 10 s, but the command must not have returned by then, and must succeed in the end. `test_nothing_is_saved_for_a_token_once_its_revocation_has_returned` and the rotation by a wrong clock ask after its success. |
| The audit's fence for a fork | **It was looser.** Now it needs a run with a retention, and a sending that did not succeed. The audit still does not ask whether the parent's state had expired. |
| `1_drop_it_down.sql` beside `1_make.sql` | **An easier case had taken its place,** in 537a248c. `migrate` runs that file. The case is back, and passes since a shared number below 1,000 makes a twin. |
| The reads of `ADD COLUMN` | Looser, but the old bound demanded a wrong answer. An index and a second table keep the new one from hiding other reads. |
| Tills that sell again | Right: it excuses one error, and only where the manual allows it. A pause counts from 0.4 s, so one of under 0.5 s could excuse a sale wrongly. |
| `test_writes_and_rows_of_other_pages_do_not_wait` | Rightly narrow. The wide fault would demand a turn from a sequencer that cannot show that it is in charge. The writes that left it must now wait, which other cases check. |
| The late generation | As strict where its objects have gone, and on real objects. One that is whole may stay, and must be recoverable and expire. |
| Copied bytes in warming | Stricter: the same upper bound on the right count, and a lower one. |
| Answers outside a block; a missing table | Stricter: expected failures now pass, with more cases. The case of a trigger went with the code that counted changes. |
| Stopped readers on the shelf | As strict. Its wait of a second has moved to a test of its own. |
| A recovery that is run again | A refusal became a success, whose volumes must equal the source's. |
| An interrupted `erase` | **It was looser,** with SIGTERM for SIGKILL. It now gets both. |
| A feed of rows whose states have expired | **It was looser,** with 60 s for 10, after seed 5 had missed. The test is as it was, and passes since the search for dry runs' forks was undone. |
| `commits_that_wait_for_compaction` | A valid new test, but not as strict as the expected failure, which allowed lanes no memory. Only `overloaded` may now end its load. |
| A shunned hub whose log is slow | Stricter: repeated reads are delayed too. Before, it passed without its fix. |

## Tests of 0.5 that are gone or renamed

A third reader, a model, compared the names of all Rust and Python tests of b64e6d97 with those of 0.6. Seven are missing.

| test of 0.5 | its replacement | verdict |
|---|---|---|
| `a_deposed_sequencer_whose_clock_stood_still_gives_no_old_head_after_its_lease` | `a_deposed_sequencer_whose_clock_stood_still_gives_no_old_head` | Stricter. It has the same faults and the same second question after 400 ms. It also judges the first answer, which the old test threw away. |
| `comments_and_savepoints_end_no_transaction` | `only_the_outermost_release_or_an_end_outside_a_trigger_closes_a_transaction` | As strict. `Nesting` took the place of `Control`, and has all five statements and five more cases. It does not tell a commit from a rollback, but `test_the_prompt_runs_nothing_of_a_transaction_that_has_failed` does, at a real prompt. |
| `a_generation_that_came_back_long_after_its_successor_goes_again` | `a_generation_that_came_back_long_after_its_objects_went_goes_again` and `one_that_came_back_whole_can_be_recovered_and_expires_when_it_would_have` | Looser for a generation that is whole, with cause: a slow move of the backup looks the same. |
| `a_change_of_schema_gives_no_rows_and_reads_none_unless_sqlite_rewrote_them` | `a_change_of_schema_gives_no_rows_and_reads_none_unless_it_adds_or_drops_a_column` | Looser for `ADD COLUMN` alone, with cause: `any_leaf_can_decide_the_rows_of_an_added_column`. |
| `a_volume_of_few_chunks_is_warmed_from_a_sibling` | `a_volume_of_few_chunks_is_warmed_from_a_sibling_and_each_page_is_copied_about_once` | Stricter. It only gained a bound. |
| `test_outside_a_block_no_row_rests_on_a_lost_commit` | `test_outside_a_block_no_answer_rests_on_a_lost_commit` | Stricter. Both cases are there, with four more. They must give the saved state's answer, where they had to fail. |
| `test_nor_does_a_write_that_changes_nothing` | The case `none` of that test, and of `test_nor_does_one_during_the_block_of_another_thread` | **It was narrower,** as the cases of `execute` and of a trigger had gone. All four old cases pass, in both situations. `test_nor_does_a_write_that_changes_nothing_but_what_its_trigger_does` brings those two back. |

The sixteen expected failures that went before 0.5 were each looked up once more. Fifteen are there under their old names, as the first section says. That of `wal_checkpoint` is now `test_a_note_keeps_a_checkpoint_from_running_as_a_write_to_a_file_does`.

That reader also [took fixes out](fixes-taken-out.md), to see their tests fail.

## Tests that changed with the last fixes

A second reader, a model, compared every test before and after those fixes. None was removed. These three changed what they expect, and the rest are as strict or stricter.

| test | change | why |
|---|---|---|
| `a_node_keeps_its_last_list_except_around_a_pause_or_an_outage` | Reversed for a node that hears nothing at all: it now refuses tokens. | The old expectation let a revoked token's commits be saved when an outage ended. |
| `a_damaged_lane_keeps_no_revocation_out_of_the_backup` | `--revoke` must now fail. The backup is checked as before. | The command cannot show that a damaged lane will save nothing more. |
| `test_nor_by_a_put_that_the_bucket_has_held_back` | The reader found it narrower. With the first fault it demands only that the command fail. A new case, in which only the node's puts hang, demands success and no saved sale. That waits 1 s, and no longer for the late put. | If nobody can write the slot, nobody can fence it. Where the command has fenced it, the late put changes no key that the test could wait for. |

A later reader, also a model, judged the mends that followed.

| test | change | why |
|---|---|---|
| `test_a_wrapper_that_is_cut_short_loses_no_later_sale` | It had been replaced with one that accepts a loud loss. | The reader called that looser, so the old one is back beside it, and expected to fail. |
| Three tests of generators, all new in this release | They demanded a save, and now demand a loud rollback. | Both fixes that saved [let half a block through](bugs/generator-undoes-finished-blocks.md). |

A third reader confirmed three changes to tests that are new in this release. `test_sqlite_changesets.py` and `test_a_write_after_a_failed_release_is_saved` expect one error after the failure, and are as strict about a silent loss. The fixture of `test_connect_signals.py` bears an error at `close`, but only for the expected failure.

## Replacements in 0.7

By a second reader, a model, that wrote none of these. A verdict that changed no test rests on reading alone.

| test | verdict |
|---|---|
| `test_sql_time_zone.py`, for the outside script on `localtime` | **It was narrower.** It is stricter on reads, with three zones, both seasons and a paused node. But the script also had each node stamp a sale by a column's default, and the test wrote nothing. It now does, with and without the setting. |
| `test_erase_waits_for_a_silent_node_until_it_answers_or_is_named_as_gone` and its simulated twin, for the outside script on a returning node | **They were narrower.** The script asked 25 s after the node woke, when the erased commits had been sent to it. Only the case of a node that was named as gone waited so long, and it only read pages. Every simulated case now asks for pages, commits and a feed throughout 25 s. |
| `a_node_that_slept_through_an_erasure_serves_nothing_that_it_dropped` and `nor_does_one_whose_clock_stood_still` | As strict on the promise, which begins when `erase` succeeds. They ask once the node has confirmed, where the old ones asked as it woke, and they demand that no confirmation comes in a minute's pause. They ask at more LSNs, and the second was an expected failure. Nothing now covers the cached states of a node that was wrongly named as gone, just as it wakes. |
| The simulator's `outcomes.rs` | Stricter. Its audit, faults and required marks are the same. It runs the real `Trip` in the place of a copy, with real deadlines, and each "late" is audited as "not saved". |
| The share of busy volumes in an overload | **It was looser,** and its floor of 30% has since been [restored](busy-volumes-and-starved-nodes.md#busy-volumes-in-a-clients-overload). Two busy volumes got over 30% in 0.6, and get exactly the 25% that they are offered [by design](bounded-queue.md). No manual promises more. With the queue's two lines made one they still get 25%, so that floor does not guard the second line. The bound for forty volumes does, as they then get 75%. Its floor is now 49%, up from 30%. |
| The model in `test_connect_random.py` | The model follows the manual's new blocks, and the comparison after each step is the same. **But two of its eight cases never reached an undone block,** and nothing noticed. Each case now runs until it has met that and a nested block. Its blocks are real `with` statements now, which no second reader has checked yet. |

Another second reader, also a model, judged the changes that followed. Where a verdict names a stricter form, it ran that form, which passed. It changed no test.

| test | verdict |
|---|---|
| `test_settling_survives_the_loss_of_its_own_answers` | Stricter. It loses four answers where it lost three, in the driver's new order, and each loss must still be met. |
| Tests that had `returning=1`: `test_sales_mix_with_the_extension`, `test_random_sql_matches_a_local_file`, and that of a statement that outlasts its turn | As strict on what is still allowed. The lone write that they made is now refused, which other tests demand. A commit that fails at a reset is still tested, through a blob. |
| `test_no_call_gives_a_receipt_for_a_lost_sale`, for three tests in Node | As strict. It has each way to call, alone and in a transaction, and checks the table from both connections. |
| `test_a_lost_sale_whose_rows_are_abandoned_crashes_nothing` | Narrower, with cause. It now runs in a transaction, so no commit fails while Node collects garbage. The lone write that led there is refused. |
| A lone write under `PRAGMA count_changes` | Reversed, with cause: it gave a row before its commit. `test_no_setting_allows_one` demands the refusal. |
| `test_executemany_with_returning_raises_a_failed_commit` | **Looser.** It accepts any `OperationalError` with an empty table, so a refusal of the statement would now pass, with no commit tried. It should match `locked`. |
| Four of the five generator tests that now run only where a write waits for `commit` | Narrower, with cause. In the other modes their first write is refused, and new tests demand that. None writes after a `break` from an async generator, which is refused too. |
| The fifth, `test_the_error_that_says_rolled_back_leaves_no_later_write_pending` | **Narrower without need.** With a generator that writes for itself, it also passes with `isolation_level=None`. |
| `test_close_says_that_a_waiting_generator_has_kept_its_writes_unsaved` | **Narrower.** The old test also demanded that `close` raise nothing where a write waits for `commit`. That half should come back. |
| `test_a_lone_write_is_refused_in_a_block_that_may_never_end` | It demands a refusal where an expected failure demanded a save. It is as strict about a silent loss. |
| `test_connect_random.py`, with real `with` statements | Stricter. It compares after each step as before, runs at least as many, and demands two more outcomes. |
| `test_stale_indexes.py` with `--without-vacuum` | **Narrower.** Its assertions are the same, and it needs the option to tell the two refusals apart. But no test now sees a stale index named on the manual's path, after `VACUUM` and with no option. The test of stamps has more cases, and keeps its check of the advice. |
| `test_retention.py` with `--without-vacuum` | As strict. It only needs the history to go. |
| The floor of 49% for forty busy volumes; `refusals` in the simulator's `erasing.rs` | Stricter. |
| Two tests in the sequencer's `plan.rs`, with 3 looks for 8 | Stricter for a lane that rations. **But `ALWAYS_SLOW_SHARE` has lost its tests there.** In their model only a full lane is that late, and the new rule now covers it. A hub that is always late while its lane does not ration needs a case. This rests on reading alone. |
| `a_lane_that_refuses_sales_leaves_for_an_idle_hub`, removed | Subsumed. `a_lane_leaves_a_slow_hub_before_a_sale_fails` has the same cluster, seed and checks, and allows no time of failures where this allowed 20 s. |

## A stale load, and a race in a test

- `test_an_overload_is_refused_before_any_of_its_sql_runs` once saw 1,530 refusals where it needs 3,000. [A request now waits 2 s](sql-waits-and-is-refused.md) before it is refused, and 3,000 sales of under a millisecond are worked off in about that time. So its load was hardly an overload any more. Its sales now count five times as far, and its checks are the same.
- `test_an_open_transaction_still_keeps_other_programs_out` lists the open files, and one was closed between two calls. It now passes over a file that has just been closed.

A second reader, a model, accepted both by reading. The first no longer covers cheap sales that are refused for their wait, and it does not bound that wait.

## Tests of 0.6 that are gone or changed

A second reader, a model that wrote none of these changes, compared each old body with its replacement. No test of stored data is simply gone: a bucket of each format, 0.6's tails and the sinks' old targets still have their fixtures.

| test of 0.6 | verdict |
|---|---|
| `a_block_that_release_0_5_merges_unread_is_sound_in_any_object` | Stricter. `blocks_that_merges_copy_unread_get_labels_only_once_release_0_6_is_shut_out` makes the same comparison in format 5, verifies after each merge, and goes on into format 6. |
| `a_users_own_folder_named_blocks_is_left_alone` | **It had no replacement, and is back.** Only its other half stays out, which demanded that the cache files of 0.1 be deleted. The changelog has that as a step. |
| `test_a_sink_of_0_5_gets_the_snapshot_that_a_skip_has_moved` | The same body runs the sink of 0.6. That is an easier case after a reconnection, since this sink names its consumer. The harder one [went by design](old-programs.md), and the changelog says to upgrade such a sink. |
| `test_a_node_of_its_that_has_crashed_is_named_as_gone_only_once` and `test_erase_waits_for_the_upgrade` | As strict. One test has all their steps, and demands "nothing was erased" at each refusal. The crashed node is no longer restarted first, since 0.6 would then take its own mark away. |
| `test_a_node_without_the_bucket_asks_past_its_hub_which_tokens_have_ended` | **It had become easier,** with the same body. A hub of 0.5 could not answer, and one of 0.6 can, so nobody had to ask further. A second case now keeps the hub from reading the list, so that it must ask another member. |
| `test_a_rebuild_that_can_lose_no_sale_may_pause` | Narrower, with cause. All eight cases were run again. One passes, and is kept. The shell refuses the other seven by [its one rule](bugs/rebuild-is-sent-in-pieces.md), with exit code 1, and the changelog says so. |
| `a_lasting_overload_is_refused_early_until_it_ends` | Looser on the wait, with cause: the queue may hold 6 s of work where it held 0.6 s, as the manual says. The new load is six times capacity and not twice, for 60 s and not 10. It still demands that the node is never idle, and that no trace is left. |
| `in_an_overload_busy_volumes_get_their_windows_but_no_more_than_half` | Stricter. The floor for two volumes is 30% again, and that for forty is 49%. |
| `an_overload_uses_every_place_with_short_waits_and_leaves_no_trace` | **It was looser than it had to be.** The wait of 0.3 s became 2 s [by design](sql-waits-and-is-refused.md), but the new test bounded no wait of new work, and passed a third as much work on. `an_overload_of_both_kinds_uses_every_place_and_keeps_nothing_waiting_past_a_burst` has the old load, with the bound of 2 s. |
| `work_that_is_passed_on_is_refused_too_if_it_alone_is_too_much` | Stricter. It has the same load and bound, and new work must get its share beside it. |
| `a_volume_waits_for_clients_as_slow_as_those_it_has_had_lately` | Its main demand is reversed [by design](patience.md): one slow client no longer teaches a volume to wait for all. **But two checks had gone with it,** that a patience is one volume's, and that a much shorter silence does not renew it. Both are back, within the new limit of 0.8 s. |
| `steps` | No test, but a generator inside `test_one_that_is_left_between_its_inner_blocks_saves_neither`. Its inner blocks are now refused, which `test_so_is_a_generators_block_inside_another` and `test_and_a_block_inside_a_wrappers` demand. |
| `test_each_receipt_is_of_a_saved_sale`, for the outside script on a bare `.get()` | It has the script's tills, kills and comparison. It cannot demand receipts from a bare `.get()`, as the script does, since that is refused. **But it did not demand the refusal either,** and so noticed a receipt only if a kill met it. Now no till may get one before its first refusal. |

These tests are new in 0.7, and changed after they were written. Those verdicts rest on reading alone.

| test | verdict |
|---|---|
| `a_chained_page_works_off_its_backlog_twice_as_fast_as_round_trips_allow` | As strict on the product. The half that went ran with chains switched off, and that switch is gone. Round trips of 10 ms allow 100 sales a second, and the floor is still 200. |
| The test of a salvage, in the log's `upkeep.rs` | Stricter. It has the same late put, wipes and refusals, on real chains of commits, and another volume must outlive the gap. It no longer reads the log before the takeover, but `two_wiped_log_buckets_are_damage_until_the_third_is_salvaged` runs `verify` there. |
| The test of a copy, in the same file | Stricter. It also has a twin with the original's dates. Only that twin is now disowned there, and `test_data_of_0_7.py` salvages a copy with other dates. |
| `ample_stock` and `copied_price` in `test_sql_locks.py` | Narrower, with cause. A first `UPDATE` is now a mutex, and a row that is read is locked until a crowd has queued for it. So each old case must now wait, which other tests in that file demand. |
| `patient_shop`, with a pause of 0.4 s for 1 s | Right. It only prepares a shop, and 0.4 s teaches the longest patience that a volume still has for all. Tests that use it now bear a machine's pause of 0.8 s, where they bore 2 s. |
| `test_long_sql_gives_the_loop_back_at_once`, with 1% for upkeep | Slightly looser, and still sharp. A statement that stayed on the loop would take all of its time there. |
| `values()` in the commands' tests | As strict. It skips only the lines that begin with the new warning of an index. |

## A failed fork in the outside check

A long record with a retention failed `forks_are_exact` and `feeds_of_forks_are_exact`. A fork had been refused as `expired`, and nodes later put a deletion at its LSN 1, as [the manual says](../docs/forks.md#what-a-fork-keeps). The checks did not know that case.
They now allow a deletion there, but only under a retention, and only in place of a fork that had been sent, was never acknowledged, and was never seen in an export or a feed. `test_only_a_failed_fork_may_become_a_deletion` falsifies each condition.

A second reader, a model, found the first form looser than it had to be: a fork that a reader had seen could still become a deletion at the same LSN. With that closed, the reader accepted it. The checks do not ask whether the parent's state had really expired.
