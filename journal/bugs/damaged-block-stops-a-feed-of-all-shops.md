# One damaged segment stops a feed of all shops (open)

- **Found by:** an independent check of a record of clients' requests, by a model.
- **How it showed:** Two bits of one shop's segment were flipped, or the segment was deleted while the nodes ran. `follow --prefix` and `sink --prefix` that had yet to read it exited with 1 at every start, so the sound shops' feeds stopped too. No data was wrong.
- **Cause:** `Feeds::damaged` counts a shard as damaged only if it cannot be listed, and here the catalog is whole.
- **Fix to try:** Leave out the shard that the error names, and try that object again now and then.
- **Test:** `test_a_sink_goes_on_beside_a_segment_that_goes_while_its_node_runs`, which is expected to fail.
