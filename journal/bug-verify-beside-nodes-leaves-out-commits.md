# Beside running nodes, `verify` can leave out saved commits (open)

- **Found by:** An independent test of the fixes to the bucket, by a model.
- **How it showed:** Two seconds after a sequencer was stopped, `verify` reported a whole bucket with no volumes, though six had been saved. Nothing was lost. Release 0.3 does the same.
- **Cause:** By reading: it loads the manifests first, and a compaction deletes the slots before it walks the log. The audit drops its verdict when a manifest has changed.
- **Fix:** None tried. It should start again, or say that nodes are running.
- **Test:** None yet.
- **Cost:** None.
