# A restore through a slow node stopped its shop for 120 s

- **Found by:** an independent test of [the longer turn](restore-outlasts-its-turn.md), by a model.
- **How it showed:** A shop of 16 MiB was restored through a node with 16 Mbit/s to the bucket. Sales on a healthy node stopped for 120 s, the node read some 250 MiB, and the restore ended in `conflict`.
- **Causes:** The client held a turn for the whole upload. And the upload never ended: 48 reads of 1 MiB shared the link, each was sent again when it was late, all ran out of time, and the job began afresh.
- **Fix:** The node uploads first, and then takes a turn of 3 s to check that later commits touched no other page. `crates/node/src/api/restore.rs` has the rule.
  It commits on the turn's tip, and counts the pages of the commits that are not durable yet. [An earlier fix](restore-in-a-turn-corrupts.md) missed those.
- **Tests:** `sales_go_on_while_a_restore_uploads_and_it_gets_in_though_they_outdate_each_upload`, `a_restore_beside_random_writers_gives_exactly_its_target`,
  `a_restore_that_undoes_later_commits_is_saved_once_through_any_nodes`, `a_job_reads_only_the_batch_again_that_failed`.

## Making it finish

Each row adds to the one before. They are single runs of that shop on a shared machine. Comparing and uploading need 48 MiB.

| change | longest time without a sale | the restore |
|---|---|---|
| Upload first, and read a failed batch again | 0.1 s | Not done after 170 s and 313 MiB |
| Read in waves that grow only while they take under 1 s | under 10 s | Not done after 170 s |
| A second copy of a read of over 256 KiB pays for its bytes, as that of a put does | 0.1 s | Done after 90 s and 163 MiB |

We had guessed that the first would do. We did not try the third without the second, or find out how much of the remaining waste is reading ahead.

## Choices

- **The node takes the turn, not the client.** Otherwise the client must know which node has the upload. But a job outlives its request, and could undo sales long after its command was ended. So it takes a turn only while a request waits.
- **Small restores upload again inside the turn**, if their last upload took under 1 s. Sales touch pages all over a large shop, so no upload made beforehand covers them, and undoing 500 prices would end in a commit of 2 GiB.
- **Cost:** A restore whose upload takes over 1 s, on a shop whose writers keep touching new pages, uploads three times, and its commit has every page.
