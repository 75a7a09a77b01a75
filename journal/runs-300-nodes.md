# Runs: 300 nodes, with roles sized by load

## The questions

One machine runs 36 nodes at a tenth of the burst ([spare nodes](spare-nodes.md)). That leaves these open, since they need 60 leaders, 14 GB of mirrors, hundreds of members and packets that cost CPU:

1. Do 300 two-core nodes hold every limit of `halyard-burst` for five minutes, with write-to-answer at 70 ms, on 30 cores?
2. Do they within 15 s, if the whole burst comes as soon as they are ready?
3. What does a killed, paused or starved node cost, and the loss of the controller's leader?
4. What does a zone cost that is lost, and returns all at once?

One run answers all four. The highest rate, lookups on 12 and 48 nodes, and 1,000 nodes come after those.

A second run asks the first four again: do rarer moves of leaderships, quicker followers, a longer warm-up and the pieces' second copies shorten the tails that stolen CPU and a returning zone caused?
