# `erase` missed suspended versioning on MinIO

- **Found by:** an independent test of the reworked `erase`, by a model.
- **How it showed:** With versioning enabled and then suspended, `erase` succeeded, and an old version of an object had the customer.
- **Cause:** It went by the answer to a put, in which MinIO then names no version.
- **Fix:** It also deletes that object and reads it again. A bucket that has ever had versioning answers 404 with `x-amz-delete-marker`. We saw that MinIO sends the header with versioning suspended, and not for a plain bucket.
- **A wrong guess:** That a fix must ask for the bucket's versioning. The S3 library has no such call, and the keys would need another right.
- **Test:** The case `suspended` of `test_erase_refuses_a_bucket_that_would_keep_old_versions`.
- **Cost:** The command waits for one delete.
