# A restore never got in on a busy shop

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** Beside 300 sales a second, `fencepost restore` ended with a conflict after 30 s.
- **Cause:** It tried again and again on the durable head, while a later commit was always on its way.
- **Fix:** After a conflict the client takes a turn, waits until its tip is durable, and names the turn in its request.
- **Test:** `a_restore_gets_in_on_a_volume_that_always_has_a_commit_on_its_way`.
- **Cost:** The volume's writers wait for such a restore. `RestoreRequest` has a new optional field.
