# `verify` failed beside many large consumers

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** With 80 consumers of 200,000 volumes each, it exited before it read any history, and advised a node with more memory.
- **Cause:** It asked for all consumers at once, within a fixed 512 MiB.
- **Fix:** It reads them in parts.
- **Test:** None of its own, as that takes over 512 MiB of cursors. The case that showed it was run again.
- **Cost:** None.
