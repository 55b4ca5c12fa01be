# A wrong clock on the operator's machine delayed a retirement, or cut an overlap

- **Found by:** an independent test of other projects' reported faults, by a model.
- **How it showed:** After `--rotate` on a machine that was 5 minutes fast, `--retire` exited with 0, and the old token dropped a table 40 s later. On a slow machine the overlap was shorter by the skew, and the command did not wait for the nodes.
- **Cause:** `--rotate` stored times from its own clock, and `--retire` only set the end to a time no earlier than those.
- **Fix:** `--retire` takes the former secrets out of `identity`, so no clock matters. `--rotate` goes by the later of its own clock and the store's. A first fix took the store's alone, and an independent check showed that a slow store then cut the overlap. Both, and each revocation, return 10 s after their put, so success means that the nodes have it. A node also ends the streams of an overlap within a second, where it waited for its next read of `identity`.
- **Test:** `test_a_rotation_by_a_wrong_clock_has_its_overlap_and_can_be_retired`, and for the slow store `test_a_rotation_has_its_overlap_if_the_buckets_clock_is_behind`. `test_a_revoked_token_ends_its_feeds_and_stays_out_after_a_restart` demands 401 once those 10 s have passed.
- **Cost:** `--revoke`, `--revoke-subject` and `--retire` take 10 s. `--rotate` and `--retire` write an object under `probes/` to read the store's clock.
