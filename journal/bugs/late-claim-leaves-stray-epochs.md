# A late claim in a move to log buckets stopped a lane for good

- **Found by:** an independent test of the log of 0.7, by a model.
- **How it showed:** The manifest's puts were a second late while four nodes started. Sales went on, but `verify` and `backup` failed, and after a restart no node took the lane. Nothing was lost.
- **Cause:** Until a claim lands, rivals take its epoch for one in the main bucket. They fenced it there, and then each other's epochs. The claim put the epoch on log buckets, so no walk led to those folders, and the audit called them damage.
- **Fix:** In a cluster that has ever had log buckets, the audit passes an epoch's folder that has only fences. It goes by `log-owner`, since the layout forgets the late epoch before the floor has passed the rivals' numbers. The fences stay.
- **Test:** `the_epochs_of_rivals_that_a_late_claim_has_outrun_are_no_damage`, and the rule `AuditPassesMereFences` of the model `layouts`. That needed a fourth process, as two rivals must get past the late claim.
- **Cost:** In such a cluster, a later epoch's fences no longer show a manifest that was put back alone. Its slots, its segments and the watermark still do. Nodes of 0.7.0 go on calling those folders damage.
