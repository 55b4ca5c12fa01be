# `erase` misses suspended versioning on MinIO (open)

- **Found by:** an independent test of the reworked `erase`, by a model.
- **How it showed:** With versioning enabled and then suspended, `erase` succeeded, and an old version of an object had the customer.
- **Cause:** It goes by the answer to a put, in which MinIO then names no version.
- **Not fixed:** There was no time to try. A fix must ask for the bucket's versioning, for which the S3 library has no call, and the keys would need a right to it. The manual, the known issues and the command's last note now state the limit.
- **Test:** None yet.
