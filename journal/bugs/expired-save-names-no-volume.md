# A save of several cursors did not say which had expired

**Found by** reading [the same mistake in feeds](expired-feed-names-no-volume.md), by a model.

**How it showed.** The error gave the oldest LSN that could be saved, and not its volume.

**Cause.** The save knew the volume, and left it out.

**Fix.** It answers as a feed of several volumes does. The code is still `expired`.

**Test.** `a_save_of_several_cursors_names_the_one_that_has_expired` in `crates/consumers/tests/consumers.rs`.

**Cost.** None.
