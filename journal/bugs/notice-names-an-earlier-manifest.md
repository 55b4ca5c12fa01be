# A notice named a manifest before that of its transfer

- **Found by:** an independent test of the locks across a failover, by a model.
- **How it showed:** By reading only. The audit could have taken a manifest that was put back for one that had given nothing away since. The bug was never released.
- **Cause:** A giver stored its notice, and then saved further manifests while it waited for open transactions.
- **Fix:** It stores the notice again if it has saved one since.
- **Test:** `a_notice_names_the_manifest_of_its_transfer_although_others_were_saved_while_it_waited`.
- **Cost:** One more put in such a move, for which only SQL's writers wait.
