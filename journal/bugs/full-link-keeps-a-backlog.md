# A nearly full link kept a partition's backlog long after it (partly open)

- **Found by:** a model, in the simulator. [An earlier entry](healthy-nodes-wait-in-a-partition.md) has the first attempts.
- **How it showed:** Sales on one page stayed slow after the cut had healed. On one seed they failed from before the cut until the run's end.

We counted each second's replies by kind. The link has about a quarter to spare, and a backlog drains only by that. Three kinds of copy used it up:

| cause | fix | test in the sequencer's `relays.rs` |
|---|---|---|
| Cold nodes copied pages from a writer that runs a lane. That is inferred: replies were only a quarter of what that hub sent. | Such writers are named last. | `a_writer_that_runs_a_lane_is_the_last_to_be_asked_for_copies` |
| After a takeover or a late relay, each of 36 followers was sent the backlog. | Followers that are behind get relays at once. | `a_crowd_that_is_behind_gets_relays_before_the_next_commit` |
| Each commit left four to six times, for the relays. | On a full link, a volume with a long queue for turns has one relay serve the others. | `a_full_link_carries_a_contended_volumes_commits_once` |

| of 24 seeds of `partition_with_nearly_full_hubs` | before | after |
|---|---|---|
| Sales failed | 1, with 1,479 measured sales | none |
| The p99 from 2 to 6 s after the healing was not the usual one | 15, and 10 over 1 s | 8, and none over 1 s |
| A sale took over 2.5 s during the cut | 10, up to 7.2 s | 12, up to 6.4 s |

**What is left** is the last row. Sales wait for the takeover, and then for one round of 32 nodes' turns, each of which is a round trip on the full link. So the test is still expected to fail, and still looks for its miss on further seeds.

| not kept | seeds | result |
|---|---|---|
| A grant leaves ahead of all paced packets | 6 | Worse: five missed, and on one sales failed. |
| That, and excerpts for direct followers too, with the next two rows | 6 | One collapsed. Relays fell 400 commits behind, so each grant grew to 100-160 KB. |
| A turn's lapse grows with the link's queue | 8 | Seven missed. |
| Large answers to reads wait while turns queue on a slow link | 8 | No gain. |
| Gather the relays at the first sign of a queue | 8 | All missed, and one collapsed. |
| Rationing counts the replies that wait in the sequencer | 24 | Sales failed on six. |

**Cost:** Relays stay gathered once the link has room, so that volume's feeds may be up to 40 ms later, and one relay's failure touches all its followers.
Gathering for every busy volume was tried first. With half the packets on 400 nodes, it kept 0.57 and 0.64 of the link in place of 0.72 and 0.78.
