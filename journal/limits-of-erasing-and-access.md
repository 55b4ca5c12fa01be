# Known gaps in erasing and access that stay open

A review listed these. Each proposal was weighed against the code and the manual, and none was built.

| gap | proposal | why it stays |
|---|---|---|
| A recovery lacks the revocations after its last generation. | `token --revoke` waits for the backup. | A cluster does not know of its backups, whose keys may only read it. A revocation must also not wait for a backup that is down. |
| | `recover` makes a new secret. | Every till would need a new token in the middle of a disaster. `token --rotate` does it for those who want it. |
| A copy that is put back over `revoked` or `identity` revives tokens. | None. | All nodes are stopped then, and the bucket is the only record. The manual's steps keep both objects. |
| A paused node that is named with `--gone` serves erased states for some seconds after it wakes. | It reads its mark after a gap in its clock. | A machine can be frozen with its clock, so the node sees no gap. An earlier such check [was removed](roll-call.md) for that. The only sound rule is a read of the bucket before each answer. `--gone` is the operator's word that the node is dead. |
| `erase` misses a customer in a full-text table or an R-tree that no trigger fills, or in an index that is trusted. | Search for a given text. | Those are live rows, like a second table that the operator forgot, so only a new option could find them. The steps by hand before a till's `VACUUM` [are now checked](proof-of-erasure.md). |
| `erase` once did not end within 7 minutes beside heavy writes. | Give its pass priority. | It was seen once, and was not reproduced here. The command fails aloud, the nodes go on, and a second run resumes. Priority would take the bucket's connections from sales. |
| The secret travels in clear to a bucket at `http://`. | Demand an option. | MinIO on a private network is a documented way to run, and its nodes would not start after an upgrade. Whoever types `http://` has chosen it, and the node warns. |
| Any local program can use a node on loopback until the first token is issued. | Make `--guard` the default. | Each program of a cluster that has never issued a token would be locked out by the upgrade. The first token, or `--guard`, closes it for good. |
