# A late put undid a corrected setting

- **Found by:** two independent tests, of the operator's tools and of a record of clients' requests, by models.
- **How it showed:** An operator changed `time-zone` or `transactions` by mistake, and changed it back. A delayed put of the mistake then landed. Noon in London was 21:00, and a serial shop ran concurrently.
- **Cause:** Equal settings had equal bytes, and so equal ETags. The old put's `If-Match` held again.
- **Fix:** `Store::replace` puts a nonce after the value's fields. These two settings, the identity and the list of revoked tokens are replaced through it. Manifests and counters only rise, and consumers, `retention`, `plan` and sinks' checkpoints have a nonce among their fields.
- **No new format:** Readers of every release ignore what follows an object's last field. A new format would have left the bug in place until `upgrade --finish`.
- **Tests:** `a_late_put_cannot_undo_a_zone_that_was_set_back` and `a_late_put_cannot_undo_a_rule_that_was_set_back`.
- **Cost:** 8 bytes in each of those objects.
