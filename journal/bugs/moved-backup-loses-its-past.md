# A backup that was moved to another bucket lost its past

- **Found by:** a model that tried other projects' public bug reports on 0.5.
- **How it showed:** Five nightly generations were copied to another bucket. The next backup there deleted three, and a recovery to the fourth night gave the first.
- **Cause:** The sweep dated generations by `Last-Modified`. After the move all lay in one stretch of five minutes, which is thinned to its ends. A slow move out of order would also have made some look like puts that had landed late.
- **Fix:** Each generation stores the bucket's time, by which it ages. Thinning goes by when its round began, which those of 0.5 show too. One that looks late goes only if it lacks objects.
- **Options:** Ages by the backup's own clock would need no request, but one run with a wrong clock would then expire everything.
- **Test:** `a_backup_that_was_moved_loses_its_past_neither_early_nor_late`, `a_generation_that_came_back_long_after_its_objects_went_goes_again`.
- **Cost:** A put, a get and a delete for each generation, to read the bucket's clock. A sweep also reads the generations that it deletes. Those of 0.5 stay for `--keep` after a move.
