# Runs: release 0.6.0 on many machines

## The questions

One machine holds neither 1,000 nodes nor 60 leaders with two cores each, and has no tunnels or robbed hosts.

1. Why had 1,000 nodes not made `halyard`'s tables after 68 s? They had a quarter of a core each, the voters too. The same 250 cores answer that, once with voters that have a core each and once without.
2. Do 300 two-core nodes hold every limit of `halyard-burst` for five minutes on 30 cores? What do a lost zone and its return cost? What do the same nodes make of 12M rows a second, and where does that end?
3. Do 1,000 nodes with a core each start, take `halyard`, and survive the loss of 100? Eight share a machine of eight cores, since that starts in a fifth of the time.
4. Do 36 cold nodes on one machine hold a tenth of the burst, and at what cost beside three? That needs 32 cores that nothing else uses.
