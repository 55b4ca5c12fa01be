# Many consumers filled a backup's memory, and stopped `recover --time`

- **Found by:** an independent test of backups, by a model, in 0.5.
- **How it showed:** With 400 consumers of 14,000 shops, a sweep took 4,730 MiB. With 150, `recover --time` always ended with "no answer" over 1 Gbit/s.
- **Cause:** A generation holds every consumer, but 16 were read at once, each with the patience and the repeats of a small object.
- **Fix:** A generation is read with its listed size. A sweep reads 32 MiB of them at a time, or one, and `--time` finds its own by bisection. The same cases then took 1,095 MiB, and one try with 313 MiB of traffic.
- **Test:** `large_generations_are_read_one_at_a_time_and_few_for_a_time`.
- **Cost:** None.
- **Left:** A backup still holds one generation several times over, so 2 GiB is enough for about 10 million cursors.
