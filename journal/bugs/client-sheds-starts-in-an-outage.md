# The Rust client refused sales on a cold node, and outlived its timeout in an outage

- **Found by:** the stampede benchmark, and a run on 400 nodes in which sales took twice their patience.
- **Cause:** A queued start was shed after 2 s, whatever its timeout and whatever held it up. And a transaction's start, commit and settling each had the whole timeout.
- **Fix, options and figures:** [the client's waits](../client-waits.md).
- **Test:** `sales_wait_out_an_outage_but_not_past_their_timeout` in `fencepost`'s `client` tests, and those in `client/src/{starts,retries}.rs`.
