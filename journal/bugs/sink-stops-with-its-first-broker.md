# The Kafka sink stalled while the brokers of its URL were down

- **Found by:** an independent test of the clients and connectors, by a model.
- **How it showed:** The URL named one of three brokers, which went down. Every partition had a leader, yet 23 of 24 later commits waited.
- **Cause:** After any refusal the sink asked only the URL's brokers for the leaders.
- **Fix:** If none of those answers, it asks the others that were last listed. Their refusals never end the sink, as they may have left the cluster.
- **Test:** `test_it_goes_on_without_the_broker_that_its_url_names`.
- **Cost:** While all of the URL's brokers are silent, each search for leaders first waits 20 s.
