# A node that had just been fenced took its lane back at once

- **Found by:** the simulator's `nodes_with_one_address_are_told_so_and_leave_the_lane_where_it_is`, when a change elsewhere shifted its random draws.
- **How it showed:** two nodes with one address deposed each other six times in five seconds. No answer was wrong.
- **Cause:** a successor writes its fence first, and its claim in the manifest 50 to 130 ms later. The fenced node read the manifest in between, found its own address and its own epoch, and took that for what an earlier life had left. The rule for twins looks only for a later epoch, so it never applied.
- **Fix:** a node that was fenced in the manifest's epoch waits up to 700 ms for a later one, as a busy node already does for an idle one.
- **Not chosen:** treating that epoch as a twin's. The node would then ring through the bucket for seconds whenever a successor died between its fence and its claim.
- **Cost:** 700 ms in that case.
