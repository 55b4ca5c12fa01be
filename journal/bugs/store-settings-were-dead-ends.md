# A private authority, and a store that checks only MD5, were dead ends

- **Found by:** trials against other stores, by a model.
- **How it showed:** With a private authority a node waited for ever, and `AWS_CA_BUNDLE` was ignored. A store that checks only `Content-MD5` failed the trial, whose advice was the setting already in use.
- **Cause:** The S3 library neither reads that variable nor sends that header.
- **Fix:** Both HTTP clients trust the bundle beside the system's authorities, and an unknown issuer counts as a wrong setting. With `AWS_CHECKSUM_ALGORITHM=md5`, the layer that paces puts adds the header.
  It does so after the request is signed, so the signature does not cover it. MinIO takes that, and no other real server was tried.
- **Tests:** `a_stores_private_authority_is_asked_for_and_then_trusted`, and the test of a flipped bit on MinIO.
