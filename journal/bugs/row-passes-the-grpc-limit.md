# The manual promised gRPC messages of at most 4 MiB, and a row can be larger

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** A generated client with default limits failed, each time, at the update of a picture of 2.5 MB.
- **Cause:** A row of up to 16 MiB goes in one message, with its old and its new values. The manual's limit overlooked rows.
- **Fix:** Only the manual changed: it names the limit that the project's own clients use. The protocol cannot split a row, and a client written for 0.5 would take any piece of one for the whole.
- **Test:** None.
- **Cost:** None.
