# A retired secret came back through the backup

- **Found by:** an independent test of backups, by a model, in 0.5.
- **How it showed:** `identity` was put back to its state between `--rotate` and `--retire`. The backup took it, and the recovered cluster accepted the leaked secret's token.
- **Cause:** The backup compared only the count of rotations, which `--retire` does not raise.
- **Fix:** It merges the two. A former secret stays only if the saved identity has it too, and until the earlier of its two ends. That also holds after a further rotation.
- **Test:** `an_identity_that_was_put_back_revives_no_secret`.
- **Cost:** None.
