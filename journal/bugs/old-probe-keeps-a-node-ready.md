# `/readyz` passed on an old probe while the bucket hung

- **Found by:** a second reader of [changed tests](../loosened-tests.md), a model. No release has it.
- **How it showed:** The bucket hung, and the next `/readyz` answered 200, where 0.5 answers 503.
- **Cause:** To show lag that is slow to measure, c3b72d56 let the last result stand in for a late one for ten minutes, and gave it an age. Readiness shares that code, and ignored the age.
- **Fix:** Readiness takes no probe that began over 4 s ago.
- **Test:** `test_an_old_probe_keeps_no_node_ready_whose_bucket_hangs`, which failed before.
- **Cost:** None against 0.5.
