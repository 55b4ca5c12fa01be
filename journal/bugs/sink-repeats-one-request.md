# A sink sent a web hook the same request for ever

- **Found by:** an independent test of the connectors, by a model, and an independent test that tried other projects' public bug reports, by a model.
- **How it showed:** A hook that took 20 ms for a row never answered within 20 s. One that closed its connection after a 413 got the full request 22 times. A request could also have 552,664 bytes, where the manual allows 524,288.
- **Cause:** Only a 413 halved a request, and any other failure forgot that. The size left out what the array adds to each row.
- **Fix:** The size lasts as long as the sink. Silence, a hang-up or a gateway's error halves it, each answer lets it grow, and a 413 lowers its ceiling. If a single large row fails, the warning names it. A message's size includes its framing.
- **Second fix:** A review found that a Kafka broker's hang-up still halved nothing, although that is how it refuses a request past `socket.request.max.bytes`. It now does, in answer to rows.
- **Test:** `tests/streams/test_requests.py`, and `test_a_broker_that_hangs_up_on_a_request_gets_smaller_ones`.
- **Cost:** After an outage that shows so, about ten small requests go first.
