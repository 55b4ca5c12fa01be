# A sale that never began was given another commit's id

**How it showed.** By reading the client's new retries, and then with a real node and extension behind a proxy that answered `outcome_unknown`. Six plain outages of the bucket did not hit the timing, and the outside check passed.

**The cause.** A shard that is down keeps the failure that tipped it, and gives that to each call whose time runs out meanwhile. `outcome_unknown` names one commit. A user who looked for that id in the log, as the manual says, found it, and took an unsaved sale for saved.

**The fix.** The shard keeps `unavailable` in its place. A call that really is in doubt knows that by itself. The test is `a_start_is_never_told_of_another_commits_doubt`.
