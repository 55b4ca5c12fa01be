# An empty or false variable counted as given

**Found by** an independent trial of the commands, by a model.

**How it showed.** With `FENCEPOST_PREFIX=` left in a file of settings, `sink URL shop-7` sent every volume to a partner. `FENCEPOST_WORKER=false` conflicted with `--once`.
By reading, half the switches also took any word that they did not know for true, so `FENCEPOST_REMOVE=never` removed a consumer.

**Cause.** The parser of options counts a variable that exists as a given option.

**Fix.** `variables.rs` unsets an option's variable if it is empty, or false for a switch. All switches refuse a word that is neither true nor false.

**A first attempt** unset every empty variable but `FENCEPOST_RETENTION_PREFIX`. An independent check, by a model, showed that an empty `FENCEPOST_DRY_RUN` then migrated for real, `FENCEPOST_BASE` undid a sale, and `FENCEPOST_EXEC` skipped commits.
0.5 had refused those, and the safeguards are now refused again.

**Tests.** `a_variable_that_is_empty_or_false_is_unset` and `an_empty_variable_takes_no_safeguard_away`.

**Cost.** Who meant all volumes by an empty variable must write `--prefix ''`.
