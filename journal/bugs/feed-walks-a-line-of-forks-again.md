# A feed walked a whole line of forks again for each fork

- **Found by:** the simulator, in 2 of 18,000 seeds with forks.
- **How it showed:** A subscriber did not catch up within 15 s.
- **Cause:** It had to read the pages of one or two dozen fork commits in turn. Each read went back through every earlier generation, as nothing kept a parent's pages, and took over a second.
- **Fix:** A node remembers 512 pages that forks have taken from their parents. Turned on at the moment of healing, that took the two seeds from 20.0 to 10.9 s, and from 27.3 to 8.6 s.
- **Test:** `reading_a_line_of_forks_in_order_does_not_walk_it_again_for_each`. Before, its thirtieth read took nine times as long as its second.
- **Cost:** Up to 2 MiB for each node.
- **Left:** Each fork commit still costs a cold read, so enough of them would pass 15 s. The new rate of misses is not measured: 1,500 other seeds passed both with and without the fix, the slowest in 10 and 6 s.
