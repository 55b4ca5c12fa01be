# A large row never crossed a slow link to a hook

- **Found by:** an independent test of the clients and connectors, by a model.
- **How it showed:** At 1 Mbit/s, the upload of a row with 3 MB was cut every 20 s, and began again.
- **Cause:** Every request had 20 s, upload included. A request of many rows is halved until it fits, but one row cannot be.
- **Fix:** A row gets 20 s for each 512 KiB, to a hook and to Kafka. That is enough at 210 kbit/s.
- **Test:** `a_large_row_has_time_to_cross_a_slow_link_and_silence_still_ends`.
- **Not chosen:** To count from the upload's last progress. Sockets and proxies take megabytes at once, and then show none.
- **Cost:** A target that takes such a row and never answers holds the sink for that long, also after SIGTERM.
