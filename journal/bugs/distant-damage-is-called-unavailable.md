# Damage 26 generations of forks away was called `unavailable`

- **Found by:** an independent test of history, by a model.
- **How it showed:** With a segment of the first parent missing, a read ran out of time after 8 s.
- **Cause:** A read that meets damage tries again, as a merge may have replaced the segment. Each generation did so, which doubled the time.
- **Fix:** A parent's damage is tried again only if the child's own segments have changed.
- **Test:** `damage_thirty_generations_away_is_called_damage`, which failed before.
- **Cost:** None.
