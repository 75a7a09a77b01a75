# A move that reads do not wait for

**Problem.** On 300 nodes 83% of the lookups over 250 ms began within a second of a round of moves. In the surge on 15 nodes, calls for cuts rose from 70 to 1,500 a second after the ring grew.
Every read of a table needs every partition's position, so it waits for the slowest of the partitions that are moving.
