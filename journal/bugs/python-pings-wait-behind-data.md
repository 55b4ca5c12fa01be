# Python's transfers never passed a slow link

- **Found by:** An independent test of the clients, by a model.
- **How it showed:** At 2 Mbit/s a feed broke about 20 times in 150 s, and never delivered a commit of 8 MB. At 1 Mbit/s a commit of 1.2 MB always failed.
- **Cause:** Both ends allowed a ping 4 s, and it waited longer than that behind the data in the sockets' buffers.
- **Fix:** Streams and large calls have a second connection, without the client's pings. One that is quiet for 2.5 s asks on the first whether its node lives, so a frozen node is still left in 6 s. Its header `fencepost-bulk` has the node wait two minutes for its own pings there.
- **Test:** `python/tests/test_slow_links.py`. The first test failed without the fix.
- **Attempts and wrong guesses:** gRPC shows Python whole messages only, so a message that moves cannot be told from a call that is stuck. The limit of 12 s for each 2 MiB stays, and doubles after each silence. A link that holds even a new small request for over 3.5 s still passes for dead: by then a frozen node looks the same.
- **Cost:** A client has two connections to its node. If only the second is cut off, that shows after 12 s and not 6. A node keeps a frozen Python client's attempts for two minutes; its turns last at most 5 s, as before.
