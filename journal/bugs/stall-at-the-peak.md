# One stall at the ordinary peak (not reproduced)

- **Found by:** one of three runs of `bench --scale 1` on 62e382f. 510 sales failed, the p99 was 4.0 s and the p99.9 was 9.4 s. That run [waited longest for its host](../fleet-figures.md#the-gap-between-slots).
- **What we ran:** `bench --scale 0.05` on e3a11ba, with 8 nodes and 3,150 sales a second, on a shared machine. Processes got SIGSTOP every 18 s, for longer each time. Each column is one run, and no answer was wrong.

The longest sale, in seconds:

| stopped for | the bucket | the busiest hub | all, with the generator | the bucket; all on three cores, of which they need two |
|---|---|---|---|---|
| 0.2 s | 0.3 | 0.3 | 0.5 | 0.3 |
| 0.5 s | 0.6 | 0.6 | 0.7 | 0.6 |
| 1 s | 1.1 | 1.4 | 1.8 | 1.1 |
| 2 s | 2.8 | 3.6 | 2.8 | 3.1 |
| 3 s | 6.6 | 3.5 | 4.1 | 6.6 |
| 6 s | 11.5, and 106 failed | 3.6 | 7.0 | 19.2, and 8,991 failed |

- **A stop of up to 1 s does not grow.** The usual p99 was back within 2 s.
- **A bucket that is silent for 2 s or more costs takeovers.** Every sequencer leaves its lane, as it cannot tell the bucket from its own path to it. Sales began again 1-3 s after the bucket did.
- **The backlog drains by the spare CPU.** The usual rate and p99 were back within 10 s in all but the last cell. There 7,700 sales still waited when the run ended, 13 s after the stop, and the generator was 1.3 s late.
  On three other cores, two more stops of 6 s were over after 8 and 6 s, with 2,608 and 0 failures. The failures of the table were all `overloaded`.

So a bucket or a host that is away for some seconds gives figures like that run's. Nothing shows that this was its cause. No change was made, and there is no test.
