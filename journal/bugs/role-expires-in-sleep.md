# A role's credentials stayed expired after the machine had slept

- **Found by:** a reading of the S3 library's source, by a model. It was not reproduced on a machine that sleeps.
- **How it showed:** By that reading, the bucket would refuse a node for as long as its credentials had had left.
- **Cause:** The library's cache goes by a clock that stands still in a sleep.
- **Fix:** When the time of day has gained a minute on that clock, the library's provider is made anew.
- **Test:** `the_librarys_cache_is_dropped_after_the_machine_has_slept`.
- **Cost:** None.
