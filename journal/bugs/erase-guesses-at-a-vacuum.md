# `erase` succeeded, and the customer stayed in the shop

- **Found by:** two independent tests of the operator's tools, by models.
- **How it showed:** The customer's name was still in the shop's file after `erase`, in three cases. A `VACUUM` had run just before the `DELETE`. None had ever run, and all earlier history had expired. Or a commit had made a trigger again, as `revert` and many programs do.
- **Cause:** The command guessed from the history whether a `VACUUM` had run, and never asked what was deleted after it.
- **Fix:** It [proves from the state's content](../proof-of-erasure.md) that there is no trace. Without proof it has a node run `VACUUM`, and keeps that commit. If no node can, it refuses. The ends of long rows' last pages are now examined too.
- **Tests:** `tests/test_traces.py`.
- **Cost:** The command always copies the shop, and may vacuum that copy. It needs a node and a token for a shop with traces. A shop of over 64 MiB that keeps selling needs `--lsn`.
