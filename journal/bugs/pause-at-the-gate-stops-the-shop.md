# A pause in a new kind of transaction stopped the whole shop

- **Found by:** an independent test of the new locks, by a model, before their release.
- **How it showed:** Three tills each read an order of their own, and paused for 4 s. A sale on another table got `UNAVAILABLE` after 8.5 s.
- **Cause:** A program that is new takes the gate alone. With [the fixed 5 s](../exact-locks.md), it kept that through its pause.
- **Fix:** After 0.5 s of silence it loses the gate, and keeps its rows. One that is known to take locks out of order keeps both.
- **Test:** `test_a_new_program_that_pauses_keeps_only_its_own_rows_from_others`.
- **Cost:** A new program can deadlock after such a pause, the first time that it leaves the order.
