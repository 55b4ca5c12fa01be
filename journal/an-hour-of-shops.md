# An hour of shops

## The question

Do a sale's wait, CPU and bytes stay level for an hour, once the later levels of merges run and caches are full? No run so far lasted over five minutes.

1,500 shops make 23 million sales in that time. At 3 to 7.5 KB each, the stand-in must hold up to 170 GB beside the nodes, which one machine of 128 GiB cannot.
The smallest layout that can is eight machines for the nodes and eight for the stand-in.
