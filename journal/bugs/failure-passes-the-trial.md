# A failed request passed the trial at start

- **Found by:** a comparison with other stores' behaviour, by a model.
- **How it showed:** A store that ignores checksums answered the damaged put with one 500, and the node served.
- **Cause:** Stores refuse a wrong checksum in many ways, so any failure but throttling counted as a refusal. The races had the same flaw: one winner and one 409 passed,
  whatever became of the six other puts.
- **Options:** "Any 4xx is a refusal" is not enough: S3 answers 400 to a slow sender and to an expired token, and so does a proxy. A list of transient codes would pass whatever it lacks.
  A list of refusals fails safe: a store that words its refusal otherwise keeps the node waiting, and the log quotes its answer.
- **Fix:** Only a 4xx that names a checksum or a digest passes. A 412 to a repeat shows that an earlier damaged body was kept. In a race, four of the seven losers must get 412,
  those that got 409 race again, and the object must hold the winner's bytes. To demand all seven would keep a node from starting on a store that drops a tenth of its requests.
- **Tests:** `no_failure_passes_the_trial_of_checksums` and `no_failure_passes_the_trial_of_conditions`. Both failed before.
- **Cost:** One more read at start.
