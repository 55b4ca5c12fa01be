# Subscribers that catch up make sales fail

**Found by.** The benchmark, run by a model, [after a restart of all nodes](backlog-fails-its-sales.md#what-is-left).

**How it showed.** It needs no restart. We left that out of `--scenario stampede --scale 1`, so 6,000 subscribers returned to warm nodes after 60 s.
The client shed 81,504 sales as `overloaded`, from 4 to 19 s after their return. No sale failed in another way.

**Cause.** Catching up takes the nodes from 12 cores to 21, and round trips grow. Five contended volumes then saved 320 of their 1,500 sales a second. A client sheds once its queue has grown for 5 s.

## Attempts

Each row is one run on 32 cores, without link-time optimisation or an audit. None of the changes was kept.

| | CPU withheld, % | shed: ordinary; hot; contended | level after, s |
|---|---|---|---|
| No change | 0 | 13,676; 49,572; 18,256 | 19 |
| A: feeds' bytes in the fetch queue fall by 30% for each late timer, to 1 MiB, and double in a timely half second | 0 | 1,043; 8,069; 9,447 | 21 |
| B: each feed's reads start in single file, with rests of 25 round trips to the loop for 1,024 commits | 0-46 | 594,982; 314,826; 86,642 | over 89 |
| C: the same, but feeds at one place start together | 0-6 | 14; 9; 14,502 | over 59 |
| B with 50 round trips, after a restart, `--behind 30 --settle 50` | 0-25 | 63,885; 34,134; 36,120 | over 108 |
| C likewise | 2-15 | 4,895; 1,187; 77,384 | over 83 |

In the last run 4,250 more ran out of time in the client's queue. B's runs say little, as that host failed sales without subscribers too.
B and C kept five more cores busy for as long as we watched.

A is the one to go on with. It showed no gain in the simulator: the longest sale took 3.0 s, against 2.4 and 4.2 in two builds without it, and 0.7 with C.
`a_feed_of_rows_gets_no_first_commit_from_a_window_whose_states_have_expired` also failed in its build, which was not traced. At a node that is always late, subscribers took 40 s with it, 112 with C, and 26 with neither.

**Fix.** [A pace](../late-feeds-pace.md) for late feeds, and [a bounded queue](../bounded-queue.md) in the client.

**Tests.** `subscribers_that_catch_up_hold_up_no_sale` failed without the pace. It shows the wait, as the simulator's tills do not shed. A cure must also pass `subscribers_catch_up_although_their_node_is_always_late`.
