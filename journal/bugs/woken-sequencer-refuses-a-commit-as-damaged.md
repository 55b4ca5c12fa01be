# A sequencer that woke from a pause refused a commit as `damaged`

**Found** by the simulator, when a new setting changed the schedules of its seeds. By reading, 0.6 has it too.

A commit whose base is older than the sequencer's memory waits for a scan of segments. The node was paused in the middle of one. A successor took the lane, merged those segments and deleted them.
The scan then failed with "it is missing". Such a failure is told only with a proof that there is no successor, but the proof had to be later only than the *question*, and one from before the pause was.
So the client was told that a whole bucket is damaged. Nothing was lost.

**Fix.** The failure takes a new place among the questions, so its proof must be later than the failure itself. The other answers that need such a proof are decided as their questions arrive.

**Test.** `a_failed_step_is_told_only_after_a_proof_that_is_later_than_it`, and the planted fault `tell-of-a-failed-scan-on-an-old-proof`.
