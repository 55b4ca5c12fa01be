# A strict commit's id stayed refused in its next turn

- **Found by:** an independent test under faults, by a model, from reading. It was not seen on real nodes, and no release has it.
- **How it showed:** A strict commit was sent again after its turn had lapsed, and waited 6 s behind another turn. It was rightly refused, but so was a rerun with its id. By reading, a restore with `undo_later` then failed all eight rounds.
- **Cause:** Such a commit was recalled by its id alone. The recall was forgotten only when another was added after a further commit.
- **Fix:** It is barred by its turn and id, as a commit that lists its reads is (`sequencer/src/rejections.rs`). The next commit ends the bar, since it conflicts with every copy.
- **Test:** `a_strict_commit_that_was_refused_so_keeps_its_id_in_its_next_turn`, and `its_copy_is_refused_also_once_the_next_commit_has_ended_the_bar`. The model of commits now has bars, with the rules `BarNeedsATip` and `BarLastsUntilTheNextCommit`.
- **Cost:** None.
