# The stand-in's puts seemed far slower than it was set to be

The benchmark gave a put's p99 as 130 to 550 ms on a store of 20-80 ms. We blamed the machine's load. But one run had 208 ms beside a commit's p99 of 91, with cores to spare.

The stand-in times a put from its first byte, and compaction spreads a segment's bytes over up to 4 s on purpose. Segments are over 1% of the puts. So the figure flattered every comparison of a commit with one put.

Segments are now left out of the times. Three runs at a load of 160 then gave 82 to 88 ms. Timing from the last byte was not built, as it would hide a slot's wait on a full link.
