# A strict commit's id stays refused in its next turn (open)

- **Found by:** an independent test under faults, by a model, from reading. A test of the sequencer shows it. It was not seen on real nodes.
- **How it shows:** A strict commit is sent again after its turn has lapsed, and waits 6 s behind another turn. It is rightly refused, but so is a rerun with its id. By reading, a restore with `undo_later` then fails all eight rounds. Nothing is saved, and a new restore has a new id.
- **Cause:** `Volume::bar` recalls such a commit by its id alone. The recall is forgotten only when another is added after a further commit.
- **Fix to try:** Bar it by its turn and id, as for a commit that lists its reads, and forget that at the next commit. This has not been tried.
- **Test:** `a_strict_commit_that_was_refused_so_keeps_its_id_in_its_next_turn` is expected to fail.
