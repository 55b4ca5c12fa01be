# Indexes of ids could fill the memory for SQL

**Found by** reading, by a model.

**Cause.** An index was counted but never refused, so many busy volumes' ids could crowd out all requests.

**Fix.** Past a sixth of the budget, other volumes' indexes are dropped. They are read again from the history.

**Test.** `many_volumes_ids_stay_within_their_part_of_the_memory`. **Cost.** Those reads. Not measured.
