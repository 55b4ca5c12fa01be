# A feed of several volumes ended with `expired`, and did not say of which

**Found by** an independent test of the core, by a model.

**How it showed.** A shop opened while a consumer of its prefix was away for longer than the retention. Each start of that consumer then failed, and the operator could not tell which volume to skip.

**Cause.** The error has no field for a volume, and only feeds of rows report troubles.

**Fix.** Such a feed's error names the volume, in its message and in the field `volume`. In Rust its kind stays `Expired`. The feed still ends, as it has no other way to say that it leaves commits out. A save of many cursors still gets an error without a name.

**Test.** The test of troubles in `python/tests/test_retention.py`.

**Cost.** None.
