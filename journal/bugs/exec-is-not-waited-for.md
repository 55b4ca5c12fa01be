# `follow --exec` did not wait for its command without a consumer

- **Found by:** an independent test of the connectors, by a model.
- **How it showed:** After SIGTERM it died at once, and its command ran on.
- **Cause:** It caught signals only if it had cursors to save.
- **Fix:** It also catches them if it has a command.
- **Test:** `test_follow_waits_for_its_handler_after_sigterm_though_it_has_no_consumer`.
- **Cost:** None.
