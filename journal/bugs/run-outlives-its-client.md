# A run of SQL went on after its client had left

- **Found by:** a review of the design, by a model.
- **How it showed:** A query whose connection had closed kept its thread, its volume's place and a core for its full 5 s. A till that gives up after 3.3 s and sends it again so doubles the work.
- **Cause:** A run on a thread of its own knew only its deadline.
- **Fix:** It also looks whether anybody waits for its answer, each time that it looks at its share of a core. A prefetch run goes on, as its pages serve others.
- **Test:** `test_a_run_stops_when_its_client_has_left`.
- **Cost:** None that we saw. A run that is waiting for a page stops only once that has come.
