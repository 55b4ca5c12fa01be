# A bucket that caps a key's versions stopped cursors, and then sales

- **Found by:** a reading of other projects' bug reports, by a model, and then shown on MinIO with a cap of 6.
- **How it showed:** Cursors stopped, and after a restart no read or sale worked. Nothing was lost, and nothing had warned of it.
- **Cause:** A consumer's object and a lane's manifest are replaced in place, as compare-and-swap needs. Some servers keep at most 10,000 versions of a key. The manual advised only a lifecycle rule by age, which frees none in the first day.
- **Fix:** The manual names the rule by count. A process warns once when the answer to a put carries a version.
- **What it does not do:** The server still refuses at its cap. Fencepost could delete old versions itself, but that needs more rights than the manual's policy gives, and would undo a protection that the operator chose.
- **Test:** `test_only_a_bucket_with_versioning_gets_a_warning_and_only_one`, on a proxy that adds the header.
- **Cost:** None.
