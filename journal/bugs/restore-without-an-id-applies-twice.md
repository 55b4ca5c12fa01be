# A restore without an id applied each time that it was sent

- **Found by:** an independent test of `undo_later`, by a model, before any release had it.
- **How it showed:** The same request over HTTP got LSN 16 and then 17, so a resend would undo the sales in between. The manual says to send a slow restore again.
- **Cause:** A plain restore conflicts with its own first sending. With `undo_later` only the id can stop it, and the node made a new one for each sending.
- **Options:** Taking any later restore of the same LSN for the first sending would drop a second restore that was meant.
- **Fix:** `undo_later` without an id is `invalid`. The clients always sent one.
- **Test:** `a_restore_that_undoes_later_commits_is_saved_once_through_any_nodes`.
