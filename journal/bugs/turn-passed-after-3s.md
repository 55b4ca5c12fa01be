# A plain commit broke into a turn after 3 s

- **Found by:** an independent test of the core, by a model.
- **How it showed:** The holder of a turn of 5 s got a conflict at 4 s, from a rival that had been let through.
- **Cause:** A commit that had waited for 3 s was accepted, whoever held the turn.
- **Fix:** It waits for up to 6 s, and is then refused as `overloaded`.
- **Test:** `a_plain_commit_waits_for_a_turn_but_not_for_ever`, which held the old rule and now also checks that the holder is saved.
- **Cost:** Beside a turn of over 6 s, a plain commit is refused where it used to win.
