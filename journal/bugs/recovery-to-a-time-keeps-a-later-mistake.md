# `recover --time` kept a mistake from after that time

- **Found by:** reading, by a model. An independent test by another model then showed it in 0.5.
- **How it showed:** While the shops were closed, a consumer was removed and a short retention set. No `--time` gave the generation from before that.
- **Cause:** Generations were compared only by their last commits, and the last of equals won.
- **Fix:** Among generations with the same heads, it takes the last whose round began by that time, or else the first.
- **Options:** Taking the last one made by that time would lose a day's sales with a nightly backup. Equal times of the last commit do not prove equal heads, as a sequencer's clock may be behind.
- **Test:** `a_time_undoes_settings_that_changed_while_no_shop_sold`.
- **Cost:** It reads the heads of a few generations.
