# A sink's worker with a slow bucket never finished a large commit

- **Found by:** reading, in an independent test of the clients, by a model.
- **How it showed:** With steps that took longer than `--hung-after`, a commit of over 64 MiB was started again and again, without a word.
- **Cause:** Such a step costs the worker its share, and it dropped all unfinished commits at each new share.
- **Fix:** As [in other workers](worker-keeps-all-shops.md), no commit is cut short twice.
- **Left:** Several workers that all count as hung can still overtake each other, and the snapshots of an added table still start over. Both need a longer `--hung-after`.
- **Test:** `test_a_worker_whose_large_steps_count_as_hung_finishes_a_large_commit`.
- **Cost:** A hand-over can wait for a large commit.
