# A feed of rows sends gRPC messages over 4 MiB (open)

- **Found by:** an independent test of the clients, by a model.
- **How it shows:** A generated client with default limits fails each time at the update of a row with a blob of 2.5 MB. Nothing is lost, and it goes on once its limit is raised.
- **Cause:** A `Row` holds the old and the new values, each in one field. One value alone may be well over 4 MiB.
- **Why no node can mend it:** No code was tried. These are the ways that we see, and each fails:
  - To send the rest of a value in a later message needs a new field. Protobuf ignores unknown fields, so each existing client would take the first piece for the value.
  - To split only for clients that ask leaves the default as it is. Asking and joining the pieces is more work than raising the limit.
  - To send a large update as a delete and an insert tells of a deletion that never was, and does nothing for one value of 5 MB.
  - Compression does nothing for a picture.
  - To refuse such a row would stop the clients that get it today, since gRPC does not tell a server its client's limit.
- **Test:** `test_a_feed_of_rows_keeps_within_4_mib`, whose larger case is expected to fail.
