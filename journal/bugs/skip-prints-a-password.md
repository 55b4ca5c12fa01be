# `skip --sink` printed a web hook's password

- **Found by:** an independent test of upgrades and access, by a model.
- **How it showed:** The error had the whole URL. So had that of `sink` with a mistyped scheme, or with keys in an `s3://` URL.
- **Cause:** Both took any text that they did not know for a path, and printed it.
- **Fix:** A message shows only a folder or a plain bucket's URL. `skip --sink` says that a hook or Kafka needs `--consumer`.
- **Test:** `test_no_message_shows_a_password`.
- **Cost:** None.
