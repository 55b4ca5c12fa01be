# A running feed went on with heartbeats after its shard was found damaged

**Found by** reading [an earlier fix](damaged-feed-looks-alive.md), by a model.

**How it showed.** In the simulator, a node came back with commits that the log had lost. Reads then said `damaged`, while a feed on another node looked current.

**Cause.** A feed learned of damage only when its node asked anew to follow. A sequencer that condemned a shard told its followers nothing.

**Fix.** It now sends each of them `Reply::Condemned`. The node asks to follow again and gets no answer, so the feed asks for the head and ends with the error.

**Test.** `a_feed_ends_when_its_shard_is_refused_under_it` in `crates/sim/tests/sim/removals.rs`.

**Cost.** A new reply in peer protocol 4.
