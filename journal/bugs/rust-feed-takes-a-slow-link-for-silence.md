# A Rust feed never passed a large commit on a slow link

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** At 512 kbit/s, a replica fetched the start of a commit of 1 MB again and again.
- **Cause:** Only a whole message ended a feed's silence, and after 7 s the feed started over, though bytes came all the time.
- **Fix:** A second does not count if bytes came in it, and it ends inside a message. Over gRPC that was not enough, as both ends' pings waited behind the message. So that connection is marked for transfers, and has small frames.
- **Not built:** Letting any byte count. A feed that is stuck would then hide behind the others on its connection.
- **Test:** `a_feed_is_not_silent_while_a_slow_link_carries_one_of_its_messages`, in frames and over gRPC.
- **Cost:** One atomic store for each read of a connection. Over gRPC a frozen node is left after 8 s, and not 6.
