# A lost reply made a sound bucket look like a copy

- **Found by:** reading [the witness's](../put-back-consumers.md) code, by a model that had not written it. 640 starts with kills, lost replies and late requests, on the stand-in and MinIO, had not shown it.
- **How it showed:** After `--confirm-all`, the next node that started stopped every consumer again.
- **Cause:** A node that starts replaces the witness in `lineage`. If that reply is lost and the confirmation writes `lineage` before the repeat, the node seems to have lost the race. It then deleted its own witness, which `lineage` named.
- **Fix:** It has won if the record names its witness, whatever the put said.
- **Test:** `a_start_whose_reply_is_lost_during_a_confirmation_keeps_its_witness`.
- **Cost:** None.
