# An empty `FENCEPOST_ERASE_LSN` erased up to the head

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** A script's own variable was unset, and `erase` dropped more history than was meant.
- **Cause:** The list of variables that must not be empty lacked this one.
- **Fix:** It has it now.
- **Test:** `an_empty_variable_takes_no_safeguard_away`.
- **Cost:** None.
