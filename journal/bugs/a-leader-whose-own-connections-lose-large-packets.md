# A leader whose own connections lose large packets keeps its partitions (open)

**Found by** an independent tester (a model), on the fixes of the log, by reading how a node is judged. 0.6.0 has it too.

**How it showed.** On three nodes, packets over 1,400 bytes vanished on the connections that one node opened, but not on those opened to it. Its partitions took no replicated write for the fault's 45 s, and it was never marked slow. With the loss on all its connections, writes paused for 2 to 3 s. No row was lost.

**Likely cause.** A node is judged by the others' large probes, which travel on their connections. Its log streams use its own. Its own probes fail to every peer, which convicts nobody. This is inferred from the manual, and was not traced.

**A cost of another fix.** When a leader could not receive large packets, its failover took 5.5 to 6.1 s, against 2.3 to 3.3 s in 0.6.0 (three pairs of runs, on busy cores). The likely cause is the longer wait for a leader that owes accepted rows, in `d19cb3cb`. `SlowHandoverTest` does not cover that direction.

**Why it is open.** It came too late for a change that could be tested. No fix was attempted, and it has no test.
