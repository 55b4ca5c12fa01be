# A restore landed on another history

- **Found by:** a reading of the code, and then a script, by a model.
- **How it showed:** `restore --base 3` was frozen, the bucket was put back, and other commits got the LSNs 2 and 3. The command woke, sent its request again, and undid them.
- **Cause:** A restore named its base and its target by LSN alone. So did `DELETE` over HTTP, and an import or a restore over a deleted volume, whose head came without a checksum.
  Rust's `delete` sent one, but after the conflict it started again on whatever head it found.
- **Fix:** Clients look the checksums of bare LSNs up once, before the first sending, and the node compares both. A client starts again only on the history that it first saw.
  The base's checksum is a chain, so it covers an earlier target too. The target's own is for one that was chosen before the base was read, as by `--time`.
- **Tests:** `what_is_sent_again_undoes_no_commit_of_another_history`, whose client fails over to a cluster with another bucket; one over HTTP, and one in Python.
- **Cost:** One or two more look-ups for each call. A bare LSN that was typed before the bucket was put back, for a command that starts afterwards, means the new history. `--base` takes `LSN-CHECKSUM` for that.
