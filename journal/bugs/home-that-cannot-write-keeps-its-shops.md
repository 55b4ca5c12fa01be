# A home that could not write the bucket failed every large write of its shops

- **Found by:** an independent test of requests under faults, by a model.
- **How it showed:** A home's puts hung, while its reads worked. An `UPDATE` of 3 MB got `UNAVAILABLE` through every node, for the whole minute of the test.
- **Cause:** The node that runs a large commit uploads it. But a node told the peers that waited for it only whether it could read.
- **Fix:** If it has sent puts, and none has been answered since, it must pass a trial put too. Its peers then give it up within seconds, recall the request, and run it elsewhere.
- **Test:** `a_home_whose_uploads_hang_is_given_up_until_it_can_write`.
- **What is left:** Its own clients' large writes fail as `UNAVAILABLE`, until they try another node.
- **Cost:** Such a node gets no reads of its peers either, until a put works.
