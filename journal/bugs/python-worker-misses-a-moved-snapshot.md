# A Python worker did not notice that a skip had moved its snapshot

- **Found by:** A model, by reading, as it gave a consumer's workers one snapshot. No release has it.
- **How it showed:** A volume whose snapshot could not be read went on waiting after `fencepost skip`, until the worker reconnected.
- **Cause:** Such a skip moves the snapshot, and the worker looked only at saved cursors.
- **Fix:** Its look every 5 s also asks where such a volume's snapshot is, and it reconnects if that has moved.
- **Test:** `test_a_worker_goes_on_after_a_skip_of_its_snapshot` in `python/tests/test_workers.py`, which failed without the fix.
- **Attempts and wrong guesses:** None.
- **Cost:** One short stream for each waiting volume and look.
