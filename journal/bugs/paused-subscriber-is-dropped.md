# A subscriber that paused for a minute got a false `unavailable`

**Found by** an independent test of the core, by a model.

**How it showed.** A feed that was reading the bucket ended with a timeout after its subscriber's pause.

**Cause.** Its reads moved only while the feed was polled, but their deadlines ran all the time.

**Fix.** Those reads, the start of new volumes and a prefix's listing run on tasks of their own, with their deadlines.

**Test.** `a_subscriber_may_pause_for_minutes_while_its_feed_reads_the_bucket` in `crates/sim/tests/sim/feeds.rs`.

**Cost.** A task for each read. Not measured.
