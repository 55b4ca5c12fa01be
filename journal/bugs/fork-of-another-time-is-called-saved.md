# A fork of another state was called saved

- **Found by:** an independent test of the core, by a model.
- **How it showed:** A fork's id was sent again with a corrected `time` and `checksum`. It got 200, and the fork had the first state.
- **Cause:** Only the parent and an `lsn` were compared.
- **Fix:** The checksum is compared too, and the commit records in a new attribute how its request named the state. Release 0.5 passes over that attribute, and the digest leaves it out.
- **Test:** `an_id_that_is_sent_again_with_another_state_is_invalid`.
- **Not chosen:** To look the time up again. One that was in the future then gives another state, and an unchanged resend would be invalid.
- **What is left:** A fork that 0.5 saved has no such record, so a resend with a later time and no checksum still passes.
- **Cost:** Up to 18 bytes in a fork's commit.
