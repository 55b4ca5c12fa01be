# 0.5 on 400 nodes

## The questions

One machine cannot run the large layout: 400 nodes at the peak need more than its 32 cores, and its loopback has no delay, loss or slow hosts. The simulator has those, but no cost of CPU. So these are left:

1. What do a commit's wait and CPU come to on the new path, when each node has only 150 commits a second and 20 links?
2. Do the cures for a lost zone hold on real machines? They were found in the simulator.
3. Can the whole chain sell in SQL, and if not, what gives way first?
