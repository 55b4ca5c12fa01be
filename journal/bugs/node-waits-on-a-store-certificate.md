# A node waited for ever on a store's bad certificate

- **Found by:** an independent test of upgrades and stores, by a model, in 0.5.
- **How it showed:** With a certificate for another name, or a self-signed one with `CA:TRUE`, a starting node neither served nor exited.
- **Cause:** Only an unknown issuer counted as a wrong setting.
- **Fix:** Every refused certificate does, and the message says what to change.
- **Test:** `no_fault_of_a_certificate_is_waited_out`.
- **Cost:** None.
