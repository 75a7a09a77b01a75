# Runs: the mended cluster on many machines

## The questions

One machine shows the collapse under a surge, but it has no tunnels, no robbed hosts, and not 60 leaders with two cores each. So it cannot say what the tail of a large cluster waits for, or whether 12M rows a second are taken.

1. With cheaper moves, fewer of them and shared pulls, what do the slowest lookups still wait for? Do short slices cost anything beside real-time threads, and does a node freeze as a zone returns? 126 machines are the fewest on which 60 log nodes do not also scan. The same machines then get 12M rows a second, to show what fails first. This is asked while the changes can still follow the answer.
2. The first run collapsed at 12M, in ways that 15 nodes had not shown. Do the mends hold? A doubled ring had left none of the 126 nodes to scan, unlike on 300. So the same number now get half of the load, on 30 log nodes. Only the surge is run.
3. Do 300 two-core nodes with default settings hold every limit of `halyard-burst`, through a lost zone and its return? What do they make of 12M rows a second all at once, and how soon is the usual load normal again?
