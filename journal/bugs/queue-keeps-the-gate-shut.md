# A busy shop stayed down after a short outage

- **Found by:** an independent test of the limits of 0.7, by a model, and the measurements of [what 0.8 costs](../cost-of-0.8.md).
- **How it showed:** A shop with 150 unsorted baskets a second saved 1-32% of them for a minute after an outage of 3 s, or after its node was stopped. And 64 distant tills under a plain `BEGIN` stood still for 6 s when they started.
- **Cause:** The gate counted a lock as a wait if its row had changed within as many commits as there were open transactions. Those in its own line counted, so the longer that was, the surer it was that it must stay shut. Each waiter had also decided on arrival to take the gate alone, and did so long after its program had proved harmless.
- **Fix:** [The gate goes by what programs lock](../gate-by-risk.md), and decides when a waiter's turn comes.
- **Test:** `a_line_at_the_gate_goes_in_by_growing_crowds_unless_its_program_would_deadlock`, and `baskets_that_are_sorted_or_seldom_meet_soon_cease_to_wait_at_the_gate`.
- **Cost:** Unsorted baskets that rarely meet now run side by side under `BEGIN IMMEDIATE`, and up to 1 in 1,000 may deadlock.
