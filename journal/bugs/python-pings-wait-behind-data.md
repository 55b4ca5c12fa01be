# Python's transfers never passed a slow link

- **Found by:** An independent test of the clients, by a model.
- **How it showed:** At 2 Mbit/s a feed broke about 20 times in 150 s, and never delivered a commit of 8 MB. At 1 Mbit/s a commit of 1.2 MB always failed.
- **Cause:** Both ends allowed a ping 4 s, and it waited longer than that behind the data in the sockets' buffers.
- **Fix:** For ten minutes after a break, streams and large calls use a second connection, on which both ends allow a ping two minutes. The header `fencepost-bulk` tells the node. A call that is quiet for 2.5 s asks on the first connection whether its node lives, so a frozen node is still left in 6 s.
- **Test:** `python/tests/test_slow_links.py`. The first test failed without the fix.
- **Attempts and wrong guesses:** At first all transfers used the second connection, with no pings. An independent test, by a model, found that its death behind a router or a balancer then showed after 12 or 24 s, for 1.5-5 s before.
  gRPC shows Python whole messages only, so a message that moves cannot be told from a call that is stuck. The limit of 12 s for each 2 MiB stays, and doubles after each silence. A link that holds even a new small request for over 3.5 s still passes for dead: by then a frozen node looks the same.
- **Cost:** A slow link still breaks one transfer in ten minutes, which is tried again. In that time a client has two connections. If a balancer has put them on two nodes, a freeze of the second shows after 12 s.
  And a node waits two minutes for such a client that is frozen, or 9 s when it stops. Its turns last at most 5 s, as before.
