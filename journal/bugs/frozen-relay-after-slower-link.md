# A frozen relay held its followers' feeds for 30 s after a rise in latency

- **Found by:** an independent test of the core, by a model.
- **How it showed:** The round trip to the sequencer grew by 160 ms for good. When a relay then froze, its followers got no commit for 31 s.
- **Cause:** A link never forgot its quickest ping, so it counted as slow for ever. A slow link excused any late relay.
- **Fix:** An excused relay is pinged, and left once the failure detector suspects it. The quickest ping is forgotten after 30 to 60 s.
- **Not chosen:** Forgetting within seconds. A thin link's standing queue would then pass for its round trip.
- **Tests:** `a_frozen_relay_is_left_also_after_the_round_trip_has_grown`, `a_round_trip_that_has_grown_for_good_is_no_queue`.
- **Cost:** Up to five pings a second to a relay while it is late and the link is slow.
