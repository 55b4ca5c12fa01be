# A sink or a replica stopped when its log could not be written

- **Found by:** an independent test of the operator's tools, by a model, by reading.
- **How it showed:** With its output on a full disk, the command aborted at its first warning, or stopped at its first line of progress.
- **Cause:** `eprintln!` panics, and progress was printed as if it were the command's result.
- **Fix:** All of the command's lines on standard error go through `remark`, which ignores a failure. Progress is a receipt.
- **Test:** `test_it_goes_on_when_it_cannot_print`, for each command.
- **Cost:** Those lines are lost. A pipe that nobody reads still holds the command up.
