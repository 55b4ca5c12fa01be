# The chain in SQL, on separate machines

SQL had run only on one machine, where a link costs nothing. The aim is 14,000 shops and 60,000 sales a second. These runs are 3% and 6% of that, on about 50 cores.

## How tills get beside their nodes

A shop's books must stay in one part of the generator, with one clock. So that part hands each batch of SQL to the part on the till's machine, as it does with page sales,
and that one runs the till. The other option was to give each part its own tills and books, and to merge the books afterwards. That needs clocks that agree in order to time the feeds, and was not built.

Only the first part has the largest shop. Each part used to make one of 2 GiB.

## The runs

All have 4 hubs and 18 other nodes, shops with a median of 8 MiB, hot ones of 300 MiB, SQL over HTTP, and subscribers of rows. Each is one run. None had a wrong answer or an unchecked volume.

| build | hubs' cores | withheld | shops; sales a second | result |
|---|---|---|---|---|
| cf6f4c2 | 2 | 2.1% | 840; 3,600 | 1,635 failed in 30 s of warm-up. The hot shops were still 6.5 s behind then, and level 20 s later. The last ten seconds' worst p99 was 217 ms. |
| cf6f4c2, with a third of the edges spare | 2 | 4.8% | 840; 3,600 | It saved 2,102 a second, and had not recovered after 115 s. The slowest hot shop saved 6 a second. A put's p99 was 780 ms. |
| 061dfa6, the same | 4 | 1.0% | 420; 1,950 | p99 104 ms. When the spare edges lost power, the longest sale took 0.9 s, and 256 outcomes stayed unknown. |

In the first two, the hubs had under a quarter of their CPU left and their lanes rationed, while most edges had some to spare. We had sized the hubs by commits, 900 a second each, which is a third of what a lane carries in pages.
That was the wrong measure. In the third run the hubs sent 48 KB for each sale, and the bucket took 21 KB of that. On 400 nodes a hub sends about 8 KB for a page commit.
A sale changes a leaf of the index of lines for each of its items, and a slot carries up to eight batches, so those bytes go to the bucket several times. That split is reasoned, and was not counted.

At that rate the whole chain needs 2.9 GB/s from its hubs, which is 90 MB/s from each of 32. That is the rate at which release 0.2 collapsed. So the next things to try are to carry fewer
batches when they are large, and to encode a shifted array of cell pointers as a move. Neither is built.

The 256 unknown outcomes were not traced. The hot shops had 22, and their 80 tills were spread evenly over 22 nodes of which six lost power, which makes 22 tills. So they are probably
one for each till whose own connection broke. The benchmark's tills send no id, and so cannot send again.

## Consumers that are far behind

`--scenario late` makes its backlog with up to 640 further tills over HTTP, whose sales are in the books like any other. Waiting for 200,000 sales at 300 a second would take 11 minutes.

## Before and after, on one quiet machine

Three runs of each build, on different machines of 32 cores, so the builds did not alternate. 4d8166c is before homes, rehearsals and the changes to feeds. The first run of each waited longest for its host.

| | 4d8166c | 061dfa6 |
|---|---|---|
| A cold shop of 300 MiB over HTTP: seconds until the p99 stays under 200 ms | 5, 2, 1 | 2, 1, 1 |
| Its p99 over 20 s, in ms | 1,763, 620, 343 | 552, 168, 131 |
| The same through the extension: seconds | 11, 5, 5 | 8, 3, 3 |
| Its p99, in ms | 4,358, 2,234, 2,099 | 2,329, 1,004, 1,142 |
| A feed of rows 100,000 sales behind: commits a second | 4,430, 5,801, 5,906 | 5,988, 4,893, 4,493 |

So the late feed of one volume has gained nothing. The runs of 061dfa6 shared their machine with a cold shop of 2 GiB, and the others did not.
Three runs of the sink on 1,000 shops gave no figure. They were probably ended by their limit of 220 s, as 192 tills take about that long to make 600,000 sales.
With 640 tills (0cde625), the sink was level in 35.6, 36.6 and 38.6 s.
