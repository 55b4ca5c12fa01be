# A recovery made a serial shop concurrent

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** A shop was made serial just before `upgrade --finish`. After a recovery to a time before both, its receipt numbers had gaps.
- **Cause:** The newest identity came along for its secrets, and brought format 6. The setting `transactions` came from the old generation, which had none.
- **Fix:** In that case the setting comes from the newest generation too. Sealing the secrets in the old format would have promised a way back that the other recovered objects do not keep.
- **Test:** `a_recovery_to_before_the_upgrade_keeps_serial_shops_serial`.
- **Cost:** None.
