# One wrong clock dated a volume's later commits in the future

- **Found by:** a reading of the code, by a model.
- **How it showed:** After a commit from a sequencer that was ahead, later commits had its time, and reads as of a time left them out.
- **Cause:** A volume's time never goes back, which its index needs.
- **Fix:** A node reads the bucket's clock at start, each hour, and when its own jumps. It dates no commit more than 5 s after that, and warns.
- **Test:** `a_clock_far_ahead_of_the_stores_does_not_date_commits`.
- **Cost:** Three small requests at start and each hour, and one atomic load for each step of a sequencer. If the bucket's clock is the one that is behind, commits get its time.
