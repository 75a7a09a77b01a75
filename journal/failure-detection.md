# The controller's leader calls the nodes

**Problem.** Writes may stall 1 s after `kill -9` and 2 s after a pause or cut, also when the victim leads the controller,
and nothing may fail over falsely at full CPU. One timeout cannot be both that short and that safe.

**Options.** Heartbeats from the nodes with long polls for news were only reasoned about. After an election each node
would have to find the new leader by itself, past a frozen old one, and a missing heartbeat cannot tell a dead process
from a slow one. So the leader makes one call that is news, heartbeat and probe. A new leader reaches everyone at once,
a cut in either direction looks the same, and a refused connection proves death without a timeout. The timeouts then only
have to catch pauses and cuts, and can be long.

**Measured** on three processes with 2,000 partitions and 24 light HTTP producers. The figure is the longest gap between
one producer's acknowledgments. The 32-core machine was shared, at the load averages shown, so these are noisy and were
not taken at a high write rate.

| Fault | Another node | The controller's leader | Load |
|---|---|---|---|
| `kill -9` | 0.64, 0.64 s | 0.63, 0.64 s | 43 to 54 |
| `kill -9` | 0.60 to 0.79 s in 7 runs | 0.76 to 1.34 s in 7 runs, 4 of them over 1 s | 52 to 116 |
| `SIGSTOP` | 1.07 to 1.11 s in 3 runs | 1.00 to 1.28 s in 3 runs | 56 to 112 |
| Packets dropped both ways | 1.73 s | 1.05 s | 61 to 67 |
| Dropped inward only | 1.07 s | 1.67 s | 61 |
| Dropped outward only | 1.66 s | 1.62 s | 56 to 59 |

The floor of 0.6 s is the log's lease, not the controller, which found a killed node down in 0.16 to 0.31 s. No run
showed a false failover or election. The cuts dropped the victim's listening port and open connections, so it could still
dial out; that it then renewed its lease is the likely cause of the runs near 1.7 s.

With the machine at twice its cores or more, killing the controller's leader misses the target: 0.2 to 0.3 s pass until a voter
stands, 0.2 to 0.4 s in the election, and 0.1 to 0.4 s until the old leader is down. Trusting the refusal that caused the
election, and rehearsing a failover on followers so that its classes are loaded, brought the last step from 0.15-0.38 s to
0.10-0.25 s. The two were made together, and the totals did not improve beyond the noise.

**A wrong lead.** The first cuts showed stalls of 4 to 5 s, although the controller's log had the node down after 1 s.
The producers opened a connection for each request, and so could draw a source port that the filter dropped. With
connections kept open the long stalls were gone.

What overload did to this design is in [slow or dead](slow-or-dead.md), and what a thousand nodes did is in
[spreading news](spreading-news.md).
