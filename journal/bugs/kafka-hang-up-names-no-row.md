# A sink did not name the row at which a broker hung up

- **Found by:** an independent review of the sinks' fixes, by a model.
- **How it showed:** One row past a broker's limit on requests ended `sink --once` with only "unexpected end of file".
- **Cause:** A lone row was named only if it had over 512 KiB, as a web hook's outage looks the same. A broker's limit may be lower.
- **Fix:** A broker that has just answered, and then hangs up on a lone row of over 4 KiB, gets that row named as one that may be too large. The sink still tries again.
- **Test:** `test_a_row_at_which_a_broker_hangs_up_is_named`, which failed before.
- **Cost:** A broker that dies at that moment can cause the same warning once.
