# A recovery called a sound backup damaged

- **Found by:** a reading of the code, by a model, before any release had it.
- **How it showed:** A running backup deleted the generation that `recover` was reading, which then said that an object "is damaged: it is missing". Most generations go after an hour, so a long `--dry-run` would meet this regularly.
- **Fix:** It looks whether the generation is still there before it blames the backup. It also reads small objects first, since a generation shares its large ones with later ones. That gain is reasoned, not measured.
- **Options:** A lease on the generation would need `--dry-run` to write to the backup.
- **Test:** `a_generation_that_expires_under_a_recovery_is_not_called_damaged`.
