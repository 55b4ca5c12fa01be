# Seven stalls that were each seen once (not reproduced)

Each was tried again by a model, with a release build of about 009230e7, on a few pinned cores of a busy machine. The bucket took 20-80 ms.
Each row is one run. None shows that its stall is fixed, and no change was made.

| what had been seen | what we ran | what it showed |
|---|---|---|
| Three operations a second under kills | Four nodes on two cores, with caches of 2 MiB. One was killed every 2 s for 110 s, under turns of 100 ms, and SQL on a shop of 30 MB. | The worst 10 s had 13 turns a second of the usual 15, and 45 writes in SQL of 56. |
| A new volume reached a feed by prefix 31 s late | The same, with kills, pauses of up to 4 s and cuts from the bucket that overlapped | All 604 new volumes arrived, the latest after 6.6 s. Under kills alone, all 988 did within 1.2 s. |
| A listing without an answer | About 4,000 listings beside the runs of the first two rows, the backlog and the surges | Each ended within 7.8 s, also across a stop of the bucket. |
| Rows caught up at a commit a second | `bench --scenario late --commits 30000`, on three nodes with caches of 48 MiB, and four cores | It caught up at 5,960 a second. |
| A backlog took 13 s to drain | `bench --scale 0.05` on eight nodes and three cores. The bucket was stopped three times, for 6 s. | About 24,000 sales waited each time, and were gone 5 to 7 s after the bucket was back. None failed. |
| [A stall at the peak](stall-at-the-peak.md) | The same run between its stops. The full peak was not run. | Every second saved 2,900 sales or more, of 3,150. |
| SQL on hubs of two cores did not recover | `bench --scenario overload --stores 400 --sql-over-http --surge 5 --patience 10`, on two such hubs | In the 40 s of the surge they saved up to 7,000 a second, and 61,818 sales failed. The usual p99 was back 25 s after it. Two shorter runs with ten times the rate ended while the generator still had a queue. |

The outside check also ran for 180 s with all its faults, on four cores, and met every promise.
