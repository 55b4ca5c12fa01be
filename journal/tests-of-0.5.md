# The tests of 0.5: planted faults, fuzzing and the time of CI

## One build for all planted faults

Each fault needed a build of its own, so nobody ran them after the commit path was rewritten. All of them still applied as text, which shows little.

Now every fault is in one scratch copy, behind a condition that an environment variable sets. That takes one build, in the profile that the tests use anyway, and most faults are then caught within two seconds.
The price is that `old` must be an expression, or `new` must place the condition itself. Copying each enclosing function twice would have needed no such rule, but it fails where a function returns `impl Trait`.

A fault that names a test is now tried against that test alone. It was tried against the seeds first, but many of the new ones are in code that no seed reaches.

## What they showed

All 47 old faults are caught on the new path, on 0d957a5. Seven fail the tests that they name, and 35 fail one of the first 300 seeds. The other five needed seeds 379, 530, 1,382, 3,598 and 4,938.
CI runs 1,000, so the last three now name tests. For `raise-the-floor-after-a-failed-flush`, which loses commits, the scripts on compaction and outages had none, and `the_log_is_kept_for_as_long_as_no_segment_can_be_written` is new.
With no fault on, 5,000 seeds passed. On 2c66410, with forks and attached rows, each fault without a test again failed one of the first 1,000 seeds.

| 20 new faults, in | caught as things were | the others |
|---|---|---|
| The stamp | 2 of 3, by seeds | A stamp for a commit that was lent passed the tests of loans, and has a new one. |
| Shifts | 5 of 6, by seeds, the cache's random test and `test_shifts.py` | A feed that kept a page across a cut. Only a node's SQL makes shifts, so the new test has a client put the page back without its zeros. |
| Frames | 1 of 5, by that crate's tests | None of them used a `Socket`. The new one sends frames 10 bytes at a time, so that heartbeats fall due inside them. |
| The table of cursors | none of 6 by the simulator, whose clients never use it | `cursor_table.rs` now drives the table itself. The first fault made the client's tests of feeds hang, and the rest were not tried on them. |

Giving the table to the random clients would reach more cases. It would also shift every seed's draws, and was left for a day when the engine is at rest.

The variable was first named `FENCEPOST_PLANTED`. The Python tests keep all such names from their nodes, so two faults seemed to go unnoticed.

## Fuzzing

The target `frames` had never been compiled. All five targets ran for seven minutes each, on one core and from an empty corpus, and found nothing:
12.3 million inputs for `frames`, 6.2 for `peer_messages`, 6.0 for `objects`, 4.2 for `blocks`, and 50,000 for `rows`.
A node reads frames with its own `Inbox`, which no target reaches. `a_garbled_call_gets_an_answer_or_ends_only_its_session` tries that with seeded bytes.
CI already had seeded forms for the buffer and the frames, in `core/tests/writes.rs` and `proto/tests/frames.rs`. It now also checks that the targets compile.

## The time of CI

It took 1,792 s of its 1,800. These are the seconds of another run, on a busy machine of 32 cores. No test has changed, and as many clusters run at once as before.

| step | seconds | now |
|---|---|---|
| Clippy | 147 | Beside the build, in a target folder of its own. |
| The next release, and the build | 344 | As before. The two share their dependencies, and so a folder that Cargo locks. |
| The simulator, the models and the rows | 302, of which `rush_on_thin_hubs` kept one core for up to 215 | Beside all later tests, at idle priority. They wait for no real clock, so starving them does no harm. |
| The other Rust tests | 256 | As before. |
| Python | 640 | The two long checks of the promises start first, on two workers. A worker cannot give up the test after its current one, so they ran in a row. |
| Installing | not in that run | Beside the build. It ends before the first test, as its builds would starve the timed ones. |

By those figures a run takes about 22 minutes. That is an estimate. Running more clusters at once would gain more, and was rejected: the tests of faults have bounds in real time.
