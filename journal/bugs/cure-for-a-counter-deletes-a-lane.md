# The manual's cure for a left-over counter deleted a lane of the copy

- **Found by:** an independent test of the operator's tools, by a model. The advice was new with [the counter](old-manifest-is-served.md), and never released.
- **How it showed:** A copy with two lanes was put over a later bucket, and `verify` named `lanes/01/counter`. Deleting `lanes/01/`, as the manual said, lost 4 of the copy's 16 commits.
- **Cause:** The advice took that lane for one that the copy lacks. But a manifest is older than its counter only if the copy has that lane.
- **Fix:** The manual says to delete only the counter.
- **Test:** None in the suites, as no code changed. The finder's script has the old advice written into it. Its control follows the new one, and keeps all 16 commits.
- **Cost:** None.
