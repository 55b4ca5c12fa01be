# A shared index missed rows whose numbers a till had misread

- **Found by:** an independent test of the clients, and a review of earlier records, both by models.
- **How it showed:** A till with SQLite 3.40 or 3.45 wrote 20,000 latitudes, and a node missed 4 to 8 of them with the index. The number was in quotes in JSON, or in a text such as `'51.507351 N'` in a `REAL` column, or after a JSON5 comment, or in a `STORED` column that another till indexed later.
- **Cause:** The guard looked only for a bare number right after its key, and took each value of a numeric column for a number. For a new index it asked the till that made it, and not the builds that had written the rows.
- **Fix:** [One rule for every conversion](../one-rule-for-conversions.md). It also closes JSONB, JSON5's other spaces, a key that `lower` changes, comparisons, and a backup of another build's file.
- **Test:** `tests/sqlites/test_conversions.py`, which fails on 0.5 with each of six builds.
- **Wrong guess:** That builds differ only in rounding. The test's first run failed on `'12.25′'` in UTF-16.
- **Cost:** A till now looks at its changed rows under an index with arithmetic or a test for truth too: 1.0 ms of its CPU for an insert, against 0.6 under a plain index (one run of 500, debug build, a busy machine). An index on JSON that `substr` has cut belongs to the nodes.
  A node checks a `STORED` column with arithmetic before it indexes it, so `migrate` does not build that index aside. `verify --records` finds the indexes that tills of 0.5 have spoiled.
