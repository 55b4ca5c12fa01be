# A restore or a comparison stayed for a minute on a node without its bucket

- **Found by:** an independent test under faults, by a model.
- **How it showed:** In a cluster with tokens, the first of a client's three nodes was cut off from the bucket. `restore` and `diff` with `--timeout 10` failed after 65 s.
- **Cause:** A job tries a failing step for 60 s. A client takes each answer that comes at the deadline for work that goes on, and asks the same node again.
- **Fix:** A request that waits for a job looks at the probe of `/readyz` every 2 s, and ends early if that fails twice in a row. The job goes on, so a client with one node joins it again. Python, which stayed with any node that answered at all, now also leaves after an early answer.
- **Test:** `test_they_go_to_another_node_before_the_first_gives_its_job_up`. Without tokens it passed before the fix too.
- **Cost:** One small read of the bucket every 2 s while a request waits for a job.
