# After a reconnection, other volumes came between the parts of a commit

- **Found by:** an independent test of feeds, by a model.
- **How it showed:** A consumer without `interleave` collected parts until one lacked `more`, and booked 4,560 rows under the wrong shop.
- **Cause:** The new node did not know that a commit was open, and sent first what was ready first.
- **Fix:** While a commit of rows is open, the Python and Rust clients drop the events of other volumes. If there were any, they follow again from their cursors after its last part.
- **Not chosen:** Naming the open commit in the request, which older nodes would ignore.
- **Test:** `test_no_other_volume_comes_inside_a_commit_after_a_break`, and `no_other_volume_comes_inside_a_large_commit_after_its_node_dies`.
- **Cost:** One more reconnection in that case, and the dropped events are sent twice.
