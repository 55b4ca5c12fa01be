# A region's token passed for the whole chain's

- **Found by:** an independent test of head office's tools, by a model. It also failed about one run of CI in eight.
- **How it showed:** With a token for `shop-1`, about one `sql --prefix shop- --then` in 16 printed that region's total as the chain's, and `revert` passed the other shops over as often. `migrate` always did. Each exited with 0.
- **Cause:** A listing leaves out what the token does not cover. `check_token` asked for one random name under the prefix, which a narrower token can cover. `migrate` did not call it.
- **Fix:** It asks for two names that part right after the prefix. A token is for one prefix or one volume, so only one that covers the whole prefix covers both. `migrate` and `revert` check in the listing that they share, and a plain `sql --prefix` warns.
- **Not taken:** A field in the listing that says that it was narrowed. Nodes of 0.7 would not send it, so during an upgrade a command would have to believe them or refuse every token. The two names are as exact, on every release.
- **Test:** `test_no_command_takes_any_regions_token_for_the_chains`.
- **Cost:** One more read of a head for each command. A migration with a region's token must name that region's prefix.
