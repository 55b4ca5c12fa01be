# An hour of shops

## The question

Do a sale's wait, CPU and bytes stay level for an hour, once the later levels of merges run and caches are full? No run so far lasted over five minutes.

1,500 shops make 23 million sales in that time. At 3 to 7.5 KB each, the stand-in must hold up to 170 GB beside the nodes, which one machine of 128 GiB cannot.
The smallest layout that can is eight machines for the nodes and eight for the stand-in.

## The run

The first try was lost: nobody looked at the borrowed machines for half an hour, and they were taken back. It had shown that four are enough for the stand-in.
In the end the bucket held only 30 GiB, since merged objects are deleted. So we had guessed wrongly, and one quiet machine would have done.

The second ran 97deb773 with `--memory 12GiB` on eight machines of six cores, after 10 s of warm-up. The hosts withheld 3 to 13% of those cores in each minute, and a put's p99 was 81 ms throughout.

| | result | target |
|---|---|---|
| sales a second; failed | 6,323; 0 | |
| p50; p99; p99.9; the longest, ms | 68; 128; 248; 1,825 | |
| p99 in the tenth minute; in the last, ms | 110; 109 | |
| later minutes whose p99 was over a fifth above the tenth's | 16 of 50; the worst had 588 ms | none: missed |
| nodes' cores in the tenth minute; in the last; at most | 7.8; 8.7; 9.0 | within a fifth: met |
| KB a sale put in the bucket, with merges | 6.1; from 4.2 to 9.8 by the minute | 7.5: met |

The p99 has bad minutes, more of them in the second half, but comes back to where it began. We did not separate the hosts' part in those from that of merges. CPU rose by an eighth, and had not levelled off.

The audit found no wrong answer about the 22.8 million commits. Three of its eight parts took about 95 s, and the others 9 to 14 minutes.
