# A restore to a deletion made an empty volume

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** The command that `restore` printed for undoing it left an empty volume where there had been none. A
restore to a time of deletion emptied a live volume.

**Cause.** A restore always resized the volume, and never looked at whether the state was a deletion.

**Fix.** The node refuses such a state, as `export` does. The command prints `fencepost delete` as the way back.

**Test.** `tests/commands/test_command_outcomes.py`: `test_a_deletion_is_not_restored_as_an_empty_volume`.

**Cost.** One more read after each `fencepost restore`.
