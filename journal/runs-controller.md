# Runs: the controller from 10 to 1,000 nodes, at release 0.2.0

[The controller](../docs/internals/controller.md) says how it works, and [spreading news](spreading-news.md) why.

## In simulation

Simulated, with three zones, as `CostTest` prints it. Messages and bytes are all to and from the leader. CPU is that of
its logic alone, without sockets or Raft, on a shared machine.

| | 10 nodes | 100 | 1,000 |
|---|---|---|---|
| Forming: messages; bytes; CPU | 123; 14 kB; 1 ms | 1,837; 377 kB; 6 ms | 11,652; 2.8 MB; 36 ms |
| Three tables of 2,272 partitions in all | 863; 211 kB; 14 ms | 7,752; 2.8 MB; 45 ms | 34,990; 4.8 MB; 231 ms |
| Each idle second | 77; 5 kB; 0.1 ms | 760; 51 kB; 1 ms | 2,000; 134 kB; 7 ms |
| A killed node, until all is served | 40; 9 kB; 1 ms | 400; 63 kB; 2 ms | 2,680; 505 kB; 6 ms |
| News that one node gets: forming; tables; a kill | 0.9; 15; 0.8 kB | 3; 25; 0.4 kB | 19; 86; 0.3 kB |
| Most news that one node serves to others | 0 | 6 kB | 416 kB |
| Most replica peers of a node | 5 | 5 | 5 |

## On real processes

Real processes, shared out over three virtual machines of 8 cores, with three voters that hold no data and one table of 2,000
partitions. Each figure is from one run. The larger clusters had 4 and 8 processes for each core, at load averages up to 97.

| | 12 nodes | 102 | 201 |
|---|---|---|---|
| From starting the processes until all are members | 5 s | 28 s | 56 s |
| The same from when the last process listens | 1.0 s | 0.1 s | none: it had joined before |
| News that the leader sent until the table was served | 0.16 MB | 2.9 MB | 8.9 MB |
| The first `CREATE TABLE`, with cold code on every node | 1.7 s | 13 s | 12 s |
| The idle leader: syncs a second; sockets | 40; 43 | 340; 310 | 700; 611 |
| The idle leader: its controller's and heartbeats' threads, of a core | 2.4% | 2.2% | 4.3% |
| An idle ingest node: sockets; its heartbeats' thread, of a core | 29; 0.4% | 31; 0.3% | 35 to 40; 0.4% |
| Nodes that were wrongly found down | 0 | 0 | 0 |
| A zone killed at once, until all of it is down | 0.4 s, leader included | 1.1 s | 4.8 s, leader included |

A node that commits a table or coordinates a query has up to two more sockets for each member. At 201 nodes the first query,
which made every node load its code at once, timed out after 30 s; the next took 0.24 s.
