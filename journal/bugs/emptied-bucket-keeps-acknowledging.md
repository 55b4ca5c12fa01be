# Nodes went on acknowledging sales after their bucket was emptied

- **Found by:** a trial of a year's operations, by a model.
- **How it showed:** After the prefix or only the manifest was deleted, 5,596 sales were acknowledged in 300 s. `/readyz` stayed 200, and the log blamed another conditional put.
- **Cause:** Slots need no other object. S3 answers `If-Match` on a missing key with 404, which passed for a race that was still open, and a lane goes on selling while its manifest cannot be written.
- **Options:** Failing the manifest's write alone is late, since a lane compacts only every few seconds, and misses the identity. A read before each acknowledgement is exact, and adds a request to each commit.
  A check on every node costs 400 reads a second at full size.
- **Fix:** Each sequencer reads the identity and one byte of its manifest every second, and leaves the lane if the store says that one is missing, or the identity is another.
  A node that looks for the lane in the bucket reads the identity too, so each comes to report the damage. It looks again every 3 s, and audits the lane before it takes it, which is what makes putting an object back safe.
- **Measured:** The last sale was acknowledged 0 to 0.9 s after the deletion, in six runs: the manifest or the prefix, on the stand-in, MinIO, and MinIO with versioning. With the delete markers removed, sales went on, and the count of sales was one more than were acknowledged. We take that one for the sale in flight.
- **Tests:** `crates/sim/tests/sim/roots.rs`, the planted fault `sell-without-a-manifest`, and `sales_stop_while_the_identity_or_a_manifest_is_missing`.
- **Cost:** Two reads a second for each lane. Deleted segments are not noticed this way.
- **Readiness:** At first one stopped lane failed `/readyz` on every node. With one of three manifests gone, 14 of 24 shops still sold, and a load balancer would have stopped those too.
  It now fails only when all lanes have stopped, and `fencepost_lane_stopped` names a single one (`nodes_stay_ready_until_their_last_lane_stops`).
  A node that starts while lane 0 has stopped learns of no other lane, and serves nothing.
