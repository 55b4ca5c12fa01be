# Checks of release 0.4

All ran on one machine of 32 cores.

## Memory

Twenty scripts that give a node `--memory`, most of them 1 GiB, ran against 2b9b45d. A watcher read each node's peak resident size from the kernel every 20 ms,
and would have killed it at a quarter past its `--memory`. That stood in for a cgroup, which was not used. No node died, and the highest peak of a node with 1 GiB was 340 MiB.

## Tests that 0.3 had loosened

| test | now |
|---|---|
| The replica's log need only be under 1 MiB after a long read | It must be empty again. |
| The probe for evicted pages moved to other pages | Left. It only shows that the scan was larger than the cache, and any page will do for that. |
| A relay may be killed three times | Left. Every kill is judged in full, and another follows only if the last hit no follower. |
| `--retention` with `--extension` crashed the outside check | Mended, and CI runs it. |
