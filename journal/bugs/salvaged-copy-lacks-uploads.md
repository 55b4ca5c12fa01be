# A salvaged snapshot took later commits without their uploads

- **Found by:** an independent test of the log of 0.7, by a model.
- **How it showed:** The copy's head was a large commit that the original had taken since, and could not be read.
- **Cause:** A commit was kept if it followed the head.
- **Fix:** It must also have its upload in this bucket, and be of a shard that the lane carries here. A fork that is kept gets its pin.
- **Test:** `a_salvage_keeps_no_commit_whose_upload_or_shard_the_main_bucket_lacks`. The other tests of salvages now end with `verify`, which checks the pins.
- **Cost:** A salvage reads the uploads of the commits that it keeps.
