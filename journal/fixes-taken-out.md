# The fixes for erasing, retention, forks and revoking, taken out

Most of their tests had never been seen to fail. So a model that wrote none of them put 66 removals into one build of d13a2172, each behind a variable, as with [planted faults](tests-of-0.5.md).
Each removal was turned on alone, against the tests that its file in `bugs/` names. With none on, all of those tests passed.

## Caught by those tests: 60

| area | what was taken out, one at a time |
|---|---|
| The command `erase` | Its first check's read of the log, and its look at a named fork. The refusals beside 0.5, and of a state that is being erased. An empty `FENCEPOST_ERASE_LSN`. |
| What it waits for | Late slots. Late segments and uploads. A fork's origins, noting them, those without a pin, and the deletes in their shards. |
| What it keeps | Other volumes' periods. Receipts, their use for forks and for restores, their hashes of ids, and the check of a search's last state. |
| Collection | All sweeps of shards, their fencing of suspects, and the sweep of lanes. The pass for states without a pin. The fence of a failed fork. Forgetting in memory. |
| `VACUUM` | R-trees, and their trailing comma. Full-text indexes, and those that cannot be opened. Dropping samples, and keeping live ones. |
| Retention | Both causes beside busy consumers. Prefixes, the count of their followers, and one without a volume. The bucket's dates. Smaller steps behind a proxy. Months. An unknown outcome. The sweep of an outrun backup. |
| Forks | A resend's time, its checksum, and a head that has moved. A used name. A dry run's four fixes: a deleted fork, SIGHUP, an interruption and tidying. |
| Tokens | Both refusals between releases. The wait of `--revoke`. A restore's pass. Asking peers, and asking members. A node that overslept, and one that lacks a secret. Open links. `--retire` and `--rotate` by the operator's clock. The backup's merge of identities. The Rust client's code. |

`test_no_message_shows_a_password` and `test_a_node_that_once_crashed_leaves_nothing_behind_when_it_stops` were run on 0.5 instead, and fail there.

## Not caught by them: 6

| what was taken out | what fails without it |
|---|---|
| More frequent sweeps of a parent during an erasure | New: `a_parent_that_has_come_to_rest_is_swept_soon_when_its_former_fork_is_erased`. The old test begins its second erasure right after the first. |
| The flush of an idle lane whose last slots only repeat commits | New: `slots_that_only_repeat_a_compacted_commit_go_from_an_idle_lane`. Without that flush `erase` goes on waiting for such a slot. |
| The read of a stale list before a request gets in | New: `a_request_does_not_get_in_on_a_stale_list_while_the_bucket_answers`. |
| The wait of `--retire` for running requests | New: `a_retirement_waits_out_the_requests_that_got_in_before_the_nodes_heard`. The fixture `end_tokens` also noticed, but it demands only 10 s of the 19. |
| `--rotate` by the later of two clocks | `test_a_rotation_has_its_overlap_if_the_buckets_clock_is_behind`, which the bug's file had not named. |
| The early sweep after a takeover | Two tests in the simulator's `compaction.rs`. |

## Left

- `test_so_it_does_on_a_sequencer_that_cannot_read_the_list` fails only by the suite's limit of 240 s. It shows that the sequencer hears, but not how soon.
- Not tried: the errors of `fork --json`, two nodes at one address in an upgrade, and the settings of a backup that is taken over.

## Cost

Four tests on a simulated clock, of about a second each or less.
