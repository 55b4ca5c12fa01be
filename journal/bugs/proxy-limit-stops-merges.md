# A proxy's limit on bodies stopped merges and retention

- **Found by:** reading, by a model. It was a known issue of 0.5, and an independent test by another model showed it.
- **How it showed:** Behind a limit of 16 MiB, nothing of a shop of 40 MiB had expired after 200 s.
- **Cause:** A node tries 10 MiB at its start, but a step of a merge puts up to 128.
- **Fix:** The store remembers the smallest body that was refused for its size, and steps take a quarter of that from then on.
- **Options:** A trial of 128 MiB would cost every start of every node that much, and turn a cluster that sells into one that does not start.
- **Test:** `a_merge_whose_object_is_refused_for_its_size_goes_on_in_smaller_steps`.
- **Cost:** Behind such a proxy, a refused put or two after each start, and more objects.
