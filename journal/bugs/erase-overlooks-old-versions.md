# `erase` succeeded on a bucket that kept old versions

- **Found by:** a review of the manual, and then an independent test on MinIO, both by models.
- **How it showed:** With versioning, `erase` exited with 0 and said that the bucket had no earlier state. Two old versions of objects had the customer's name.
- **Cause:** It lists only current objects.
- **Fix:** It writes one object first, and refuses if the answer names a version. That includes the version `null` of a bucket whose versioning is suspended, which still has what it kept before. [MinIO names none then](erase-misses-suspended-versioning.md). `--trust-lifecycle` goes on, and the result then says that old versions stay.
- **Not taken:** Deleting the old versions. The S3 library cannot list them, and it would take a right that nodes' keys should not have, as versions are kept to survive those keys' mistakes.
- **Test:** `test_erase_refuses_a_bucket_that_would_keep_old_versions`.
- **Cost:** One put. A bucket with versioning needs the option.
