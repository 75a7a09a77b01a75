# Reads that bend under three times the burst

## The question for many machines

On one machine, small nodes show the calls that reads multiply into, but not what fills a leader that has two cores and a tunnel of its own.
Twelve log nodes at 2.4M rows and 600 reads a second each carry what one of 60 does at 12M. What fills them, and do they come back?

With six spare log nodes, does the ring's growth bring every read back, and what does a flood of searches and aggregates do to writes?

Do aggregates come back sooner once their windows share a batch? Four busy cores could not tell.
