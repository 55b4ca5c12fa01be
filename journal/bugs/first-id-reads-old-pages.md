# A shop's first sale with an id read old commits' pages, and stopped its other sales

**Found by** a test of the fix for lapsed ids, by a model. The last release did not have it.

**How it showed.** On a cold node, in a quiet shop whose last 2,400 commits had 200 kB each, that sale failed after 5 s, and a plain one waited as long.

**Cause.** To outlast a clock that jumps, the index reads at least 2,400 commits. It read them whole, and in the turn.

**Fix.** `Service::attributes` reads the log alone, in shorter runs side by side. A batch that meets a cold index gives up its turn, and builds the index in its rehearsal.

**Rejected.** A limit on the bytes that are read would let a jump of the clock lapse ids again.

**Test.** `test_a_cold_node_finds_an_id_without_the_pages_of_later_commits`.

**Cost.** That first batch runs three times. Commits of under 128 KiB lie in the log, and are still read whole, and an interactive transaction still reads in its turn.
By reading, a damaged log block among those commits fails sales with ids.
