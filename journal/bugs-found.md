# Bugs that the tests found

A seed replays only on the commit before its fix. Where a test is named, it keeps the bug out.

## By the simulator

None of these lost, repeated or reordered a commit.

| found by | what a client saw | cause | fix |
|---|---|---|---|
| Seeds 21, 44, 170 and 11 more of the first 200 | A heartbeat while 145 commits were still to come, or from a node that was long out of touch. | The timer was served before waiting commits, and a proof of freshness dated from its arrival, even after a pause. | A proof dates from its request, which must follow the last heartbeat. A feed that is behind sends a mere sign of life. `feeds::only_a_delivered_commit_moves_a_cursor` |
| Seeds 403, 779, 1196, 2071 | `outcome_unknown` and `unavailable` from a healthy cluster. | Reading old commits fetched each one's whole pages only after the last: a round trip for each commit. | They are fetched 32 at a time. `uploads::many_commits_of_whole_pages_are_read_cold_in_few_round_trips` |
| Seed 1831 | A large commit failed when its shard moved. After a takeover it stayed unknown until the deadline. | Its upload was good for one tenure, and the node kept sending the same one. | The node uploads again. `uploads::a_large_commit_is_settled_when_its_sequencer_dies` |
| Seed 70071, the one failure in 100,050 at eaceafc | `unavailable` for a transaction's large commit, from a healthy cluster. | Its shard moved during the upload, and only plain commits uploaded again. | It goes on as a plain commit. |
| Seed 1082 | `damaged` in a feed, with retention on. | A window still held a commit whose upload had expired. | The answer is `expired`. `uploads::an_upload_that_has_expired_is_not_damage` |
| Seed 929 | `damaged` for a page, after a pause. | The read had located an upload that expired before it was fetched. | It locates again. |
| Seeds 2866, 1784 | `damaged`, and after a first fix `unavailable`, for a read in a turn. | An earlier commit of the turn was refused, and its upload deleted under those who built on it. | The delete waits 8 s. A later read is told to run again. |
| Seed 1184 | `damaged` for a commit, after a pause. | A deposed sequencer missed a segment that its successor had merged, and judged its own freshness as of the question, before the pause. | Damage needs a proof from after it was seen. |
| Seed 79099, the one failure in 64,000 at 905d732 | `unavailable` for 8 s after a restart of all nodes, on a slow store. | A node that was waiting for a dead sequencer to answer through the bucket did not read the manifest meanwhile, and so missed the successor. | It watches the manifest while it waits. cb770d6 had made this change before the seed was diagnosed. |
| Seed 2984 at 7e78224 | A feed stood still after its node had been paused for 143 s. | Requests that spanned the pause were learned as the store's usual time, so a lost read was not repeated for minutes. | An estimate rises fourfold at most. `lateness::tests::a_slow_store_is_learned_but_one_pause_is_not` |
| `writers::a_fence_that_lands_in_a_collected_slot_takes_nothing` | A working sequencer was deposed. | A contender that woke to find its fence under the floor fenced again. | It gives up, and looks for the sequencer anew. |
| `recovery::with_the_store_unreachable_no_commit_is_acknowledged`, `compaction::a_node_backs_off_from_503_at_start_up_and_goes_on` | `unavailable` after the store was back. | The last failure was remembered and given to new requests, while repeats of a hung request had slowed to several seconds apart. | A remembered failure is given only after 1.5 s, and a small request is repeated at least every second. |
| `recovery::a_sequencer_that_is_cut_off_from_the_store_hands_its_lane_on` | Commits paused for 2.3 s, against a limit of 2 s. | The sequencer waited 1.5 s or more for the store before it let go. | It waits 1 s. |
| `uploads::an_upload_that_has_expired_is_not_damage` | Retention dropped nothing on a quiet lane. | All 64 shards ask for the horizon at once, and all but the first were told to keep everything. | They wait for the one lookup. |
| Seed 508, on a branch that changed how often relays send | `damaged` in a feed: "its segments lack LSN 35". | [A replica was ahead of a deposed sequencer](#a-replica-that-was-ahead-of-its-sequencer), and was emptied under a feed's read. | Only a sequencer with a lease can call a replica diverged, and the read looks for its gap again. |
| Seeds 7129065 and 7134946, the two failures in 40,000 at ad767fe | `outcome_unknown` from a healthy cluster, for a resend whose base was hundreds of commits behind. | A step of its scan read whole pages for over a second. The newest segment had been merged away by then, so the step failed at its very end and started over, each time. | A read returns the commits that it has. `damage::a_read_keeps_the_commits_before_a_segment_that_goes_under_it` |

## By the outside check

A write of a page got 409 after a restore had only grown the volume over that page. The restore wrote
every page that it grew over, zeros too. It now leaves those out, which also spares their upload.

A page-level commit got 409 after any deletion, though none of its pages had changed. The engine and its own
checker agreed with each other, and not with the interface. A deletion now only cuts its pages off.

## By the fault tests on real processes

| what a client saw | cause | fix |
|---|---|---|
| A node that was cut off from all peers never committed to a contended page. | It took no turns. | It takes them, with a rest between. |
| Commits took 2.1 to 2.2 s across a cut, against a limit of 2 s. | Single fences lost races with a live sequencer, and each step through the bucket waited for a poll. | Seven fences at once, overlapping polls, and shorter waits. |
| `outcome_unknown` when a sequencer died while nodes reached it through the bucket. | They waited for it for up to 8 s without reading the manifest. | They read it meanwhile. |
| `overloaded` on a starved machine, with almost nothing in flight. | One late ping counted as a queue. | A queue must stand for 1.5 s. |

## By tests that failed only at times

| what a client saw | cause | fix |
|---|---|---|
| In Python, `fencepost_lsn()` after a commit gave a later writer's LSN. `fencepost_error()` failed while no node answered, and a write after `fencepost_note()` could be refused as stale. | Before any `SELECT`, `fencepost.connect` read the volume's head, to guard against lost updates. | It does so only if SQLite's program for the query opens a database. `test_connect.py::test_the_lsn_after_a_commit_is_that_commits_whatever_others_commit` |
| All of 64 large reports on a small node got `SQLITE_NOMEM`, and at times a till did too. | Requests under 4 MiB had a higher ceiling than large ones. Reports that had just begun filled the budget to its end, so each that grew past 4 MiB failed at once. | One request at a time may overdraw the budget, and a small one must leave as much free as it has. The test of 64 reports failed 4 times of 24 before and never after. A fixed reserve for one large request would have left a warm node no room for a second. `test_sql_runaways.py::test_a_full_node_finishes_a_large_report_but_opens_no_more_transactions` |
| `SQLITE_BUSY_SNAPSHOT` for a `VACUUM` or `COMMIT` with no other writer and no fault, in 2 of 360 runs of random SQL. An open transaction over HTTP got `SQLITE_BUSY` in the same way. | The load made the planner move the shard. A turn's base names its tenure, so the new sequencer refused the commit. | If the head is still the turn's state, the commit goes again, on that state's checksum. The sequencer could not simply accept the first, as passed-on SQL relies on that refusal. `test_sqlite_moves.py`, `test_sql_faults.py::test_only_a_rival_fails_an_open_transaction_when_its_sequencer_changes` |
| A contended transaction took up to 2.3 s when its node lost every peer, against a limit of 2 s. On a busy machine that was 1 run in 13. | After a second to find the way through the bucket, it made three round trips there: the resend, the turn, the commit. A letter also left with the first frame of a burst, and the rest waited 60 ms. | It queues for the turn as it resends, and a letter gathers frames for 10 ms. Over 300 simulated cuts, the p99 of the slowest transaction was 1,679 ms before, 1,523 with the first change, 1,548 with the second and 1,453 with both. Dropping the rest between turns gained nothing. On real processes, 80 runs of each side by side, the slowest fell from 1.98 s to 1.47 s. `inbox::a_transaction_that_a_cut_has_made_lose_gets_its_turn_with_the_refusal` |
| None. `a_killed_relay_costs_its_followers_no_error_and_no_commit` waited in vain for a follower to leave the killed relay. | The test was wrong. Followers that go back to the sequencer for whole commits logged nothing, so it could kill a relay that had none left. | They log it. The test picks by current followers, demands that all of them leave, and kills another relay, three at most, if all had left just before. |

## By reading the code

None of these lost, repeated or reordered a commit. Each test failed before its fix, unless its row says otherwise.

| what would be seen | cause | fix |
|---|---|---|
| Each refusal of a large commit as `overloaded` left its upload in the bucket until the next takeover. | Only a conflict deleted it. | It waits for room. `uploads::an_upload_waits_for_room_in_a_full_lane`, which was not run without the fix. |
| A node's memory stayed high after a lane had left it. | The table of lanes kept the ended sequencer, with its recent commits, until the node took that lane again. | The table holds a weak reference. `recovery::a_node_that_has_lost_a_lane_frees_its_commits` |
| A sequencer's memory grew without end while one node's link was slower than the commits that it followed. | The link broke only if pongs stopped, not if they came ever later. | It breaks at 128 unanswered pings. `pings::tests::a_link_that_falls_ever_further_behind_is_broken` |
| A commit took 2.4 s when its sequencer lost every peer. | Probably: its new sequencer read the commits after its base through the node that was cut off, which had been dealt that shard. | A sequencer reads its own shards. |
| `overloaded` for every transaction on a volume, until a long turn ended. | Waiters that had given up were counted until then. | They are dropped when the queue looks full. `turns::tests::transactions_that_have_given_up_do_not_crowd_a_volume` |
| A very hot shard paused again and again, for no gain. | A lane kept its first shard, and its busiest went to whichever lane was lightest just then. | A lane keeps its busiest. `plan::a_shard_that_is_too_hot_for_any_lane_is_left_in_peace` |
| Lanes were started and given nothing. | The planner opened as many as the load called for, even if it could not be split. | It opens only those that get a shard. `plan::lanes_follow_the_load_and_then_rest` |

## In files that go in and out

| what a user saw | cause | fix |
|---|---|---|
| An export at a time before the first commit replaced the backup with 0 bytes, and exited 0. So would one at an LSN or a time at which the volume was deleted. | Both are valid states with no pages. | Both are refused, in Python too. `files::an_export_replaces_its_file_whole_or_not_at_all` |
| A truncated SQLite file imported. | The header's count of pages was not read. | It is, where the header's two change counters vouch for it. `files::an_sqlite_file_that_lacks_pages_or_commits_is_refused` |
| A database in WAL mode from a pipe lost the commits in its `-wal` file. | A pipe has no folder to look in. | It is refused, though it may be whole: a warning would go unread in a nightly job. The same test. |

## In the outside check itself

| what it reported | cause | fix |
|---|---|---|
| A resent deletion got "this id and other content". | It was first sent as a body with a note and no id. The check resent it, with the node's id, by `DELETE`, which has no note. The node was right. | The resend repeats the body. |
| Seed 9301 ended before any fault. | Its set-up got a documented 429 while the benchmark loaded its volumes. | The set-up waits and tries again. The seed then passed, without meeting a 429. |
| Seed 9103 ended when a worker exited. | A command that no node has ever answered exits at once, and all nodes had just been killed. | All nodes are killed only once each worker has said that it has joined, and any exit fails the run. Starting such a worker again, as at first, would have excused one that gave up after an answer. |

## A full lane left for a put that it could have passed

`full_links::half_the_packets_by_loss` saw a takeover. One slot's put waited to retransmit, and the six after it were stored. The next slot would have carried the missing batch once that was late,
but the time allowed counted the bytes of the stored slots too. So the lane sent nothing for a second, its link no longer looked full, and it left as if the bucket had gone.
Stored slots no longer count. The first guess, that an heir had looked at the log for too short a time, changed nothing.

## A replica that was ahead of its sequencer

In seed 508 a sequencer's own edge followed a volume through a relay. The node was paused at LSN 34. Its successor made 35 durable, and the relay sent that on.
The node woke, took 35, lost the relay, and asked its own sequencer for what followed. That one did not know yet that it was deposed, and answered with its head, 34.
No history had diverged, and the relay had sent only what was durable. Two mistakes followed.

1. **The replica took a lower head for a bucket that was put back**, and emptied itself. But the reply to a request to follow needs no lease, and a relay can overtake it.
   A replica now ignores a lower head. A sequencer that is asked to go on from past its head answers `Diverged`, and only with the proof that a read of the head needs.
   `relays::a_replica_that_is_ahead_of_a_deposed_sequencer_is_kept`
2. **A feed had seen a gap before the window, and asked where the window was only after a wait.** An empty window gave LSN 0, the read of the commits from 34 up to 0 gave none,
   and the feed took that for damage. The gap and its end now come from one look at the window, and a feed whose gap has gone looks again.
   `relays::a_feed_that_is_behind_outlives_a_replica_that_starts_afresh`

Both stories ended with the seed's error before the fix. The simulator now also fails any seed in which a replica is dropped as diverged.

A proof that needs no lease would also cover a clock that stands still during a pause. But heads would then pass it, and a node could read a lost state for a round trip to the bucket.
With such a clock the replica is still dropped, which costs only its cache.

## A preview of a lost tip

In seed 7141376 (c9f0eb7) a preview was no chain. A node still had its last grant from a sequencer that was then deposed. Two of that grant's commits were sent again,
and the successor saved them with the same checksums, at a later time. The node joined the grant's other commits to that state by its checksum, so their times went backwards.
The pages were right, as the checksum covers them. A grant's commits now join a preview only if the first of them follows the durable state in full.
`preview::tests::a_lost_tip_does_not_go_on_from_a_commit_that_was_saved_again`

The first guess was an excerpt that had grown to all pages, which leaves out commits without writes. That was not this seed's cause, but such a grant is no longer shown either.

## A code that SQLite shortens

The outside check (972a910, seed 9124) saw a `VACUUM` fail with `SQLITE_BUSY` when its node was killed, where the manual promised `SQLITE_BUSY_SNAPSHOT`. Nothing was saved.
The message shows that the extension had returned the longer code. `VACUUM` runs statements of its own, and passes on what `sqlite3_step` returns, which is only the primary code unless
the connection has extended codes on. Turning them on would change every code that the application sees. So the manual now has this case, and the check allows the short code only for a `VACUUM`
with the message of a lost transaction.
