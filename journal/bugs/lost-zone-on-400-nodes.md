# A lost zone's clients failed, and then slowed the hot volumes

A third of 400 real nodes were cut off for 41 s. Eight lanes were taken within 2.5 s. Yet the zone's tills lost 5,700 sales, and healthy nodes had a second hump, with a p99 of 2-3 s for 11 s and 570 failures.

**The lost sales.** A till waits 3 s for its node, and as long for each spare. One in nine has its next two spares in the zone too, which would be 1,350 sales a second. The run had 1,467 and 1,287.
A spare now has 250 ms to connect before the next is tried. Dialling all spares at once was not built, as each till would keep seven connections.

**The hump** was on hot volumes. Each got about 13 cold nodes at once, and the busiest edges and hubs then sent 130 to 170 MB/s. These causes were read from the code:

- The sequencer named the same three writers to all, dead ones too. It now names others to each, and none that is silent.
- Misses that came together each brought the same 64 pages along. Now one does.
- Once writers queued, each cold node warmed the volume from the bucket, through readers that now all ran lanes. A volume of up to 16 MiB is now copied from a sibling, 256 KiB at a time.

The simulator had hidden this. On 40 nodes every node has the hot volumes already, and its volumes were a quarter of the size.
`zone --layout small --hub-mb-s 90 --min-lanes 6 --scale 0.06 --pages 128 --warmup 18 --late-links` shows it:

| | hot volumes' worst p99 as the clients arrive, ms | sales that failed |
|---|---|---|
| Before, one seed | 1,778 | 115 |
| With the three changes and [merged excerpts](../link-credit.md), one seed | 282 | 112 |
| With the spares too, five heirs and turns shared by time, three seeds | 600; 441; 711 | 0 |

What each gains alone was not measured. The same trade on 400 simulated nodes had no hump, as it has only three hot volumes. So that these were the real run's causes is inferred.

**Heirs.** In the second row one lane came back only after 4.4 s, as does a lane that has lost all three heirs. With seven lanes lost, that is one run in five. A lane now has five.
On the small `zone` scenario the longest sale on eight seeds fell from 5,326 ms to 2,677, and all eight meet every target.

**Still open.** In the second of the healing the bucket had 9,356 reads, which is 25 times the usual. Few bytes came in then, so they are probably each node's reads of every lane's manifest.
Contended volumes stayed slow for 35 s after that, while their tills were remote again.

A later try did not reproduce those reads. When 50 of 150 simulated nodes returned after 28 s, they added only four seconds' worth. Each had asked for the bucket's identity once or twice a second, so the real run's may have been those requests, arriving late.
A lane that loses all five heirs still waits 5.0 s for a ring through the bucket, and `a_lane_that_loses_all_five_heirs_is_soon_taken` is expected to fail.
In one attempt, a node that reaches no heir asked a sample of nodes, as an heir does, and the lane was back within 3 s. It was not kept yet: every edge then asks 49 others, and that was not run on 400 nodes.

[Both were taken up again](../zones.md), and that test now passes.
