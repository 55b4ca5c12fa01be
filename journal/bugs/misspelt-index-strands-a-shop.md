# A mistake in a later index stranded large shops

**Found by.** An independent test of `migrate`, by a model.

**How it showed.** The first index was saved, so the mended script was refused as changed.

**Cause.** Only the ordinary transaction compiled a script's later steps. Two indexes of one name also compile, each
alone.

**Fix.** They are compiled before a build too, and a name that comes twice is refused.

**Test.** `tests/commands/test_index_builds.py`: `test_a_mistake_in_a_later_index_shows_before_the_first_is_built`.

**Cost.** None.
