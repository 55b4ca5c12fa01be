# Retention never ended beside 6,000 consumers

**Found by** an independent test of volumes' histories, by a model.

**How it showed.** With 500 saves of cursors a second, a shard of over 64 MiB never lost a commit to a retention of 5 s. Nothing was logged.

**Cause.** A look at the consumers earns a rest, during which merges got the horizon that keeps everything. The next step of a pass took that for a refusal, and abandoned the pass.

The test showed a second cause. A quiet shard asks only in the lane's regular round, which first renews the node's look. So it never found the consumers rested, and never began a pass.

**Fix.** A pass that has begun goes on by the last look. That is safe, since `expire` looks again before the pass has any effect. A quiet shard, which has no other merge to hold up, waits for the rest to end.

**Test.** `a_pass_of_many_steps_ends_while_thousands_of_consumers_move`.

**Cost.** None in reads: `retention_goes_on_at_a_bounded_cost_while_thousands_of_consumers_move` keeps its bound.
