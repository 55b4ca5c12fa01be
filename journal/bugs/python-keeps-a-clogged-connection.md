# Python's second try on a slow link could fail like its first

- **Found by:** `test_each_kind_of_transfer_passes_at_its_second_try`, which failed in about one run of eight.
- **How it showed:** A transfer failed twice with "was silent for over 3 s", though its node lived.
- **Cause:** A quiet transfer probes its node on the main connection. Usually pings had ended that connection by the second try. If the probe ran out of time first, it stayed, with the bytes of the first try still in its sockets, and the next probe waited behind those too.
- **Fix:** A main connection that fails a probe is replaced. The old one ends with the last of its calls.
- **Test:** `test_a_connection_that_has_failed_a_probe_gets_no_other`.
- **Cost:** One more handshake after such a failure.
