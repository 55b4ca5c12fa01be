# A salvage that was cut short could not be run again

- **Found by:** an independent test of [the new salvage](../salvage.md), by a model, which also found the second and third parts by reading. None was released.
- **How it showed:** Two log buckets were gone, and the salvage was killed before it stored the setting. The same command then failed, and no node took a lane.
- **Cause:** No manifest named a log bucket any more, so the command went on to the audit. That lists the setting's buckets, lost or not.
- **Fix:** Two lost buckets in the setting call for a salvage too.
- **A second part:** A segment with commits that are given up was deleted before the lane was rewritten, though it could have the only copy of others that are kept. It is now deleted last. A second run then meets that segment beside a lane which is already in the main bucket. It gives the segment up if no node has taken that lane since. A stored list of segments would have done too, but is a new kind of object.
- **A third part:** With one bucket away and a batch in doubt, the error said to start a node, but also to name another bucket as lost. It no longer says the second.
- **Test:** `a_salvage_that_is_cut_short_before_the_setting_is_still_called_for`, `a_salvage_that_is_cut_short_keeps_its_share_of_a_segment_that_it_gives_up`, `only_a_bucket_that_cannot_be_read_is_to_be_named_as_lost`.
- **Cost:** Up to three more reads in a salvage.
