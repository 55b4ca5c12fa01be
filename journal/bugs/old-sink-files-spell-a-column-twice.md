# Sink files of 0.2 spelt one column in two ways

- **Found by:** a review of the code, by a model, and then shown with the binary of 0.2.
- **How it showed:** With `pence` in one shop and `PENCE` in another, pyarrow gave 200 of 300 pence, and the sink said nothing.
- **Cause:** The audit of old files folded the case of columns' names, and put only columns with long integers into the checkpoint.
- **Fix:** It stops at a second spelling, as files never change. It also records every column that it reads, so that no new file brings a second one.
  A target that 0.4 has passed is audited again, but only if its first file is of 0.2.
- **Test:** `test_files_that_spell_a_column_twice_are_refused` and `test_a_column_keeps_the_spelling_of_files_that_the_checkpoint_lacks`.
- **Cost:** The first start on a target of 0.4 lists it and reads one file.
