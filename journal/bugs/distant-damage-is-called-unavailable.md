# Damage 26 generations of forks away was called `unavailable`

- **Found by:** an independent test of history, by a model.
- **How it showed:** With a segment of the first parent missing, a read ran out of time after 8 s.
- **Cause:** A read that meets damage tries again, as a merge may have replaced the segment. Each generation did so, which doubled the time.
- **Fix:** A parent's damage is tried again only if the child's own segments have changed.
- **Test:** `damage_thirty_generations_away_is_called_damage`, which failed before.
- **Cost:** None.

## It came back on a lone node

- **How it showed:** The test failed after an unrelated change had reordered the simulator's requests. Over 24 seeds the read took 7.3 s or more of its 8, and ran out of time in half.
- **Cause:** On a lone node each fresh answer waits for the bucket, and the read walked the line three times: for its chunk with others, for that chunk by itself, and for its page.
- **Fix:** A chunk that was read with no other is not read again after a parent's damage.
