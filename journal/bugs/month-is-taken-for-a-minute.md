# A month was taken for a minute

**Found by** two independent trials, of the commands and of other projects' public bug reports, by a model.

**How it showed.** `backup --keep 1M` deleted the backup's past. `token --rotate --overlap 1M` locked every till out after a minute. `retention 1y6m` kept a year and six minutes.

**Cause.** The one parser lowered its text. Only `retention` had a guard, and that looked at the sum.

**Fix.** `commands/values.rs` refuses an `m` that stands first or after years, and names `mo` and `min`. A lone small `m` is still minutes where months would be absurd or the slip costs nothing:
`--every`, `--drain`, `--expires`, and `retention`, which wants `--short` for it. `--keep` and `--overlap` refuse that too, as restic writes months so.

**Test.** `a_time_that_may_mean_months_changes_nothing`.

**Cost.** `--keep 30m` and `--overlap 30m` must be written `30min`.
