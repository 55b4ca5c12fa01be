# `Content-MD5` was outside the signature

- **Found by:** an independent test of upgrades and stores, by a model, in 0.5.
- **How it showed:** With `AWS_CHECKSUM_ALGORITHM=md5`, a store that refuses unsigned headers answered every put with 403.
- **Cause:** The header was added after the library had signed the request.
- **Fix:** The request is signed again, with the library's signer. The stand-in ignored the header, so that no node with MD5 would start on it, and now checks it.
- **Test:** `content_md5_is_signed`. `minio_never_stores_a_flipped_bit` shows that the new signature holds.
- **Cost:** A second signature for each put, only with MD5.
