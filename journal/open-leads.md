# Leads without a test

Each was seen once, or only by reading, by a model. None is shown to be fixed. Bugs that can be reproduced are in the [known issues](../docs/known-issues.md).

## Possible losses and wrong answers

- Go's client has not been run against this release. By its source, it shows only the `error` of a failed request, which is `invalid` for an expired stream.
- `prisma db push` may rebuild a table over separate requests, as [drizzle-kit's does](bugs/push-drops-sales.md).
- With Turso's `compat` driver, a failed `RELEASE` in `executeMultiple` seems to leave a transaction open, so that the next statement is not saved.
- By reading, a sequencer of 0.5 passes a revocation's knock without saving its last commits first.
- By reading, `migrate` skips a folder's subfolders in silence, and a clone of a node's disk that starts at its address deletes its mark.
- In one of seven races, at a load of 138, a concurrent transaction got in beside one under `unsaved/`.
- After a lost tip, `standing_on` can give a transaction a place with no time, and `order_times` takes any place as proof that its times are in order. A trace of such a run showed no harm:
  a write of rows runs on its snapshot first, before it has that place, and one that followed a change of the schema had lost the place again. Both got `SQLITE_BUSY`, as they should.
- One run of the outside check with a rolling upgrade showed two bugs of 0.7, once each: a sale that was taken for read-only, and a reader that was told two LSNs. Its record was not kept, so nothing proves that nodes of 0.7 ran them. Both scripts pass on this release.

## Possible stalls

[Seven of these](bugs/seven-stalls-seen-once.md) were tried again, and did not show.

- Under overlapping faults, a new volume once reached a feed by prefix 31 s late. With a cache of 48 MiB on a loaded machine, a feed of rows once caught up at a commit a second.
- On nodes with a tenth of a core each, [8,000 HTTP clients](bugs/short-of-cpu.md#a-crowd-of-http-clients) waited up to 11.3 s for an answer.
- On a machine whose free memory is fragmented, [a cold start](sale-threads-and-turns.md#the-cold-start-of-many-shops) spends much of its time getting huge pages. Admission does not see the wait for prefetch runs.
- Seen on separate machines, and not reproduced on one: SQL on hubs of two cores that did not recover, a collapse at twice the peak on 400 nodes, [one stall at the peak](bugs/stall-at-the-peak.md), and one listing without an answer.
- With a third of three shared cores to spare, the backlog of a bucket that was stopped for 6 s [once took over 13 s](bugs/stall-at-the-peak.md) to drain.
- Through a proxy of 1 Mbit/s, a Python commit of 1.2 MB always ended with a ping's timeout. The proxy's buffers may be the cause.
- A link or a proxy between nodes that holds bytes back for over 3 s may be taken for dead.
- With a node killed every 2 s, short turns and a cache of 2 MiB, throughput once fell from 120 to 3 operations a second. Page sales alone did not repeat it.
- A commit was lost with its lane, and the next writer then kept its turn open. The first writer's resend got no answer within its timeout, so the outcome stayed unknown. That is [fixed](bugs/resend-waits-behind-a-turn.md).
- With 14 nodes under faults, on a machine with a load of 110 to 190, one answer in SQL took 10.01 s against the limit of 10, and several took 9.6 s. Runs on a quieter machine met the limit.

## Tests

- Two of the ignored tests on 400 nodes fail. `half_the_bytes_by_loss_on_400_nodes` keeps 0.60, under its floor of 0.8, and refuses 14 sales after they have read.
  `half_the_packets_by_delay_on_400_nodes` saves 0.901 of quiet volumes' sales, under its 0.93. [Four attempts](bugs/planner-prolongs-a-fault.md#full-links-on-400-nodes-not-fixed) failed.
- `test_commits_that_a_takeover_loses_stay_out_of_the_cache[cold]` got `database is locked` once on a busy machine, and not in 32 more runs. Its node had probably left the lane by then.
- `every_scenario_on_400_nodes` takes hours, and was [not finished](final-checks.md#the-slow-tests) for this release.
- The fault tests in `network.rs` miss their 2 s when CPU is short. With main and d8fcd482 side by side on four cores of a busy machine, six failed in each, and main's `a_frozen_machine_of_the_store_fails_no_commit_and_deposes_nobody` saw its sequencer leave the lane. With CPU to spare, a cut edge's longest commit takes 1.2 s in both. `the_sequencer_loses_every_peer` has the least room, at 1.3 to 1.8 s.

## From the checks of 0.6's fixes

- One Python script ended with a segmentation fault, and about 700 more processes did not. [A later search](segmentation-fault.md) found four ways to crash, and two are fixed. That script was not kept, so it may have met another.
- At exit, Python can crash if a daemon thread is inside a statement on a connection with an authorizer. A child can crash inside gRPC if it was forked while another thread called a `Client`. In that search, 10 of 4,368 programs also hung, and were not looked into.
- With a load of about 100 on 32 cores, three tests of `network.rs` missed their 2 s, `random_faults_overlap_under_heavy_load` did not catch up, and two answers of the outside check took 10.2 s.
  `sales_wait_out_an_outage_but_not_past_their_timeout` got "too many writers wait", and `a_waiter_keeps_its_place_for_longer_than_one_request` another order.
- With a load of 100 to 220, `a_restore_gets_in_among_the_turns_of_its_own_node` and `imports_wait_for_room_and_lose_nothing_of_a_source_that_is_read_once` failed once each.
- The simulator's `frozen_store` [stalls a lane](bugs/frozen-keys-stop-a-lane.md) on about one seed in 100, so any change of random numbers can fail it. `rush_on_thin_hubs` has missed its bound so, and seed 5 of `a_feed_of_rows_gets_no_first_commit_from_a_window_whose_states_have_expired` its 10 s.
- One run with nodes of 0.5, and errors in listings, lost a fork's parent state and history that a consumer held. That fits 0.5's own bugs, which was not proved. Runs with new nodes alone passed.
- By reading, two objects that hang can fill the room for cold reads, and a hub that takes the lanes of several full hubs can pass its memory. About 200 live feeds on connections that once sent 240 kB can get a request cut.
- After heavy writes to one shard, `erase` had not dropped its history in 7 minutes, and under frequent takeovers it rarely ended in 4. A commit that 0.5 dated in the future cannot be erased before that time.
- After a failed write to an R-tree, `PRAGMA integrity_check` gave `interrupted` in 3 of 500 programs. `drizzle-kit push` stops half applied if another table refers to the one that it rebuilds.
- On a busy machine, a burst of 96 MB in commits of 400 kB got `overloaded` in 1 of 25 runs, and in none of 25 on 0.5.
- On a full machine, up to 199 of the Rust client's sales got `overloaded` within 2 s of the bucket's return. `an_edge_loses_every_peer` took 2.06 s of its 2 at a load of 50.
- On Python 3.15, `test_a_block_is_whole_or_absent_and_the_next_is_saved` leaves the connection's lock held. Its injected exception probably falls between that lock's `__enter__` and its block, where no real signal does: of 58,785 that raised in a loop over `with lock:` on 3.15.1, none left it held. `test_a_stack_that_is_dropped_loses_nothing_in_silence` fails there too, which was not looked into.
- A tester of the locks saw two things that nobody has traced. A plain `BEGIN` that reads the time first can shut distant tills out. And about one `BEGIN IMMEDIATE` in 300 was told that another commit had changed what it read, when it deleted or rolled back its own new rows.
