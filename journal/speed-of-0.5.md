# Measuring 0.5 against 0.4 on a quiet machine

Each step of the speed work was timed on a crowded machine. These runs had a fresh virtual machine to themselves: 32 cores of an AMD EPYC and 128 GiB, on a host with other tenants.
Release builds of 0.4 (add47d6f) and of the new code took turns, three runs each, with a new seed for each run. Cells list the runs in order, and no run is left out.

## The peak in pages

`fencepost bench --scale 1 --warmup 30 --seconds 15`. Each build ran under its own generator, whose CPU has a target too. The warm-up and the timed part are half of the defaults.

| | add47d6f | 28b56d0a | target |
|---|---|---|---|
| nodes' CPU a commit, µs | 267, 271, 269 | 159, 167, 166 | 80: missed |
| the generator's, µs | 102, 103, 102 | 74, 75, 76 | 55: missed |
| commits a second | 60,067, 59,908, 60,016 | 59,848, 59,930, 59,961 | |
| p50, ms | 51.1, 50.7, 50.0 | 53.0, 53.1, 53.5 | |
| p99, ms | 81.6, 80.7, 80.1 | 84.4, 84.1, 84.8 | 81: missed |
| p99.9, ms | 126.8, 95.3, 102.6 | 94.7, 93.4, 94.5 | |
| the worst second's p99, ms | 140, 100, 109 | 90, 86, 89 | |
| p99 on contended volumes, ms | 92.0, 85.1, 83.5 | 99.3, 98.9, 100.6 | |
| feeds' p99, ms | 8.5, 7.9, 7.8 | 8.3, 8.2, 8.5 | |
| commits a write | 52.3, 52.0, 52.1 | 54.4, 54.4, 54.7 | 50: met |
| nodes' peak memory, MiB | 33,354, 32,849, 32,928 | 32,588, 33,224, 32,895 | |
| answers checked, millions | 15.2, 15.8, 16.0 | 16.0, 16.1, 16.1 | |

Every run had 8 lanes, and none had a failed sale, a wrong answer or an unchecked volume.

By the medians, the nodes need 38% less CPU, which is still twice the target. Waits are steadier, but longer: by 4 ms at p99, and by 14 ms on contended volumes.
The new build makes 5% fewer puts, which may be part of the cause. That was not traced.
