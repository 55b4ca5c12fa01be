# Where the time goes at full size

## The questions

One machine cannot run 400 nodes at the peak, and its loopback has no delay. Earlier runs on 400 nodes gave a p99 and the busy cores, but not what a sale waited for. So these are left for many machines:

1. At the peak, where does the time of a typical sale go, and that of the slowest 1%? How far is each from the least that the bucket and the network allow?
2. Which machines have the slow sales, and why?
3. What gives way first past the peak, and when the whole chain sells in SQL?

The smallest fleet that answers them is the brief's own: [the large layout](../docs/benchmark.md#a-fleet-of-machines).
