# The baseline

The baseline is commit `872b151`. Its `docs/performance.md` has the first figures.

`fencepost bench --scale 0.1` passed with no wrong answer the first time that it ran on lanes, at
`0908164`, one commit after the nodes switched to them. Three of the six recorded runs are of that
commit, and three of `1200e64`. The baseline also has fixes that were made while they ran.

The machine was oversubscribed during all six, so do not divide later times by those. Measure the
baseline again beside the candidate, with the candidate's generator for both:

```sh
git worktree add ../baseline 872b151
cargo build --release --manifest-path ../baseline/Cargo.toml
fencepost bench --scale 0.1 --binary ../baseline/target/release/fencepost
```

## What the first runs showed

- In the calmest seconds, p50 was 65-70 ms and p99 93-96 ms, with one lane and 95 store writes a second.
- Hot volumes collapse when client and node are slow to answer each other. In one run 31,000 sales
  were waiting after 30 s, while the median of those acknowledged stayed near 90 ms. Four of the five
  hot volumes have no contended page, and we had expected those to be safe.
- Giving up a lane under load raised one second's p99 to 683 ms.
