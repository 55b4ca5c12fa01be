# A restore on a busy shop committed a mixed state

- **Found by:** an independent test of the operator's tools, by a model. [The fix for a restore that starved](restore-starves.md) caused it, so no release has it.
- **How it showed:** Through a node that tills also used, about one restore in 30 kept some pages of the sales that it undid. The database was corrupt, and the command reported success.
- **Cause:** A node runs its waiting writers in one turn. The commits that a writer sees of those before it count in its tip's position, and not in its base.
  The restore compared its target with the base alone, but sent the whole tip, by which it claimed to have seen those commits.
- **Fix:** A node takes from a restore's tip only the turn, so any commit after the base is a conflict. The client waits for the turn's earlier commits too, and names the last as its base.
  No other code takes an attempt's base for the state that it saw.
- **Tests:** `a_restore_passes_over_no_earlier_commit_of_its_turn` and `a_restore_gets_in_among_the_turns_of_its_own_node`. Both failed before. The first fix's test had its tills on another node.
- **Cost:** If an earlier commit of the turn is refused, writers wait 3 s until the restore starts again.
