# Thousands of saves made a node refuse sales

- **Found by:** a run of 6,000 consumers on real processes, by a model.
- **How it showed:** Sales failed with "this node cannot read its object store", though the store was well: 577 of 16,600 in one run. 750 consumers on one node were enough.
- **Cause:** A consumer's requests had the urgency of the log's own, so a node's other reads waited behind thousands, and its permission to serve without tokens lapsed. And each first save read `expiry/NN` for each of its shards: 325,000 reads in all.
- **Fix:** Consumers' requests wait in a queue of their own for 80 connections, at the urgency of pages. Saves that wait together share the next read of each `expiry/NN`.
- **Test:** `a_crowd_of_first_saves_holds_up_no_other_request_and_ends_in_time`.
- **Cost:** A node's saves have 80 connections, where they had up to 128.
